+++
status = "open"
class = "hangs"
issue = "**A master that cannot reach etcd can keep a dead node from being fenced**. Stop that master."
scripts = ["master-without-etcd-vetoes-fencing"]
+++

# A master that cannot reach etcd can keep a dead node from being fenced

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

Two masters serve (here the third is drained), and one of them cannot reach etcd, which has its quorum. A node is then killed.
It is never fenced: calls that need its locks give `EIO`, for as long as that one link is down.
Right: the dead node is fenced while any master can reach etcd (P12, and its note), and its locks are freed (P32, P72).

## The cause

By reading: `Hearing::judge_members` (crates/cluster/src/master/judge.rs) needs accusations from most serving masters, and each must write its own to etcd.
`Evidence::tick` (evidence.rs) sets `wants_relief` only for a blame of a member that is heard, and not for a suspicion that it cannot record.

## What was tried

Nothing yet.

## The test

[`master-without-etcd-vetoes-fencing`](../../tests/bugs/stuck/master-without-etcd-vetoes-fencing.py) is expected to fail.
