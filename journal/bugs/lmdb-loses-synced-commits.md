+++
status = "fixed"
+++

# LMDB lost synced commits if a node crashed while another had the database open

## How it showed

An independent tester of a studio's programs found it, on release 0.5.0. One node made five synced commits and crashed. An idle program on another then made one. That commit and the fifth were both gone.

## The cause

LMDB keeps the number of its last commit in the mapped `lock.mdb`, never syncs that, and trusts it while anybody has its first byte locked. The crash undid the stores to it, and the other mappers went on.

## The fix

When a node dies with writable pages of a file, each node on which that file is locked kills its writable mappers (`mount::handles::mappers`). It goes by [the record of losses](../a-record-of-losses.md), and by no name.
The node looks after each recovery, before it hands out a page, and before its locks have a newcomer's refused. So the newcomer gets the lock, and starts afresh.

A lock is what tells such a program that the memory is still good. To kill [mappers that lock nothing](shared-page-hides-loss.md) would end every job on a frame at each crash.

## The cost

One crash kills the users of an LMDB database on every node, even if the dead node had only read the page. While a mapped file is locked, its first fault after any node has come or gone asks the host.

Still open: [one node's crash kills a locked file's mappers on healthy nodes](crash-kills-other-nodes-mappers.md).

## The test

[`lmdb-loses-synced-commits`](../../tests/bugs/lost/lmdb-loses-synced-commits.py). It demanded that the idler lives, and now that no confirmed commit is missing. It also has the case of a newcomer.
