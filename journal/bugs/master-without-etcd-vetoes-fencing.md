+++
status = "fixed"
+++

# A master that cannot reach etcd can keep a dead node from being fenced

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

Two masters serve (here the third is drained), and one of them cannot reach etcd, which has its quorum. A node is then killed.
It is never fenced: calls that need its locks give `EIO`, for as long as that one link is down.
Right: the dead node is fenced while any master can reach etcd (P12, and its note), and its locks are freed (P32, P72).

## The cause

`Hearing::judge_members` (crates/cluster/src/master/judge.rs) needs accusations from most serving masters, and each must write its own to etcd.
`Evidence::tick` (evidence.rs) sets `wants_relief` only for a blame of a member that is heard, and not for a suspicion that it cannot record.

## The fix

A master that has not got through to etcd for 3 s, and whose judge has any charge against a member, asks to be relieved. Another benches it, and then has a majority without it.
A master that has lacked etcd itself in the last 5 s relieves nobody, or the end of a common outage would bench the slower ones.

The cost is a move of that master's shards, which wait for the fencing.

## The test

[`master-without-etcd-vetoes-fencing`](../../tests/bugs/stuck/master-without-etcd-vetoes-fencing.py) shows it on release 0.5.0.
