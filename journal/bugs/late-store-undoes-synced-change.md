+++
status = "fixed"
+++

# A store to a pinned page undid a later change that had been synced

## How it showed

[An outside recorder](../promise-checks.md) saw such a store outlive another node's truncate, with the seed 6575811. It was in the file once that had grown again.
And a store to a page's first two bytes was mixed with a later write of the whole page that changed only the last two. `msync` returned 0.

## The cause

A store [was merged](pinned-page-loses-store.md) if the file still had [the sectors](late-store-mixes-with-write.md) that were written back. A change that left them looking the same went unnoticed.

## The fix

It is merged only where [nothing is known to have changed](../when-a-late-store-may-be-merged.md), and bytes are no longer compared for that. That entry has the options, the cost and the tests that changed.

## The test

[`late-store-undoes-synced-change`](../../tests/bugs/lost/late-store-undoes-synced-change.py). Thirty of its 40 cases failed before the fix.
