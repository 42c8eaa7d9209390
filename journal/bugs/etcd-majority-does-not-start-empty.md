+++
status = "fixed"
+++

# The runbook's cure for a majority of etcd that had lost its data did not work

## How it showed

An independent tester of the operator's tools found it. Two of three members lost their data, and were started empty, as the runbook said.
Each ended with `member has already been bootstrapped`, in three of three runs. So there was never a quorum, and no node could join or be fenced.

## The cause

The third member still knew the other two. All must begin again together, as they do in `glockworks up`, but the runbook did not say so.

## The fix

[The runbook](../../docs/runbook.md) now says to stop and empty every member. No code has changed, so this costs nothing.

## The test

[`etcd-majority-does-not-start-empty`](../../tests/bugs/stuck/etcd-majority-does-not-start-empty.py) follows the new steps. It failed with the old ones, but it cannot notice a change to the runbook.
