+++
status = "open"
class = "lost-data"
issue = "**LMDB loses synced commits if a node crashes while another has the database open**. Use it on one node at a time."
scripts = ["lmdb-loses-synced-commits"]
+++

# LMDB loses synced commits if a node crashes while another has the database open

## How it shows

An independent tester of a studio's programs found it, on release 0.5.0.

A program on node 0 has an LMDB database open, and is idle. One on node 1 makes five synced commits, and then node 1 crashes. No two transactions ever overlap.
Node 0 then makes a synced commit, with no error. Once all have closed the database, both that one and node 1's last are gone. Right: what was confirmed survives (P2, P19), as it does when a program dies on one machine.
LMDB keeps the number of the last commit in its mapped `lock.mdb`, never syncs that, and trusts it while anybody has its first byte locked. The crash loses node 1's stores to it,
and the mappers on other nodes go on. `keep_wal_on_this_node` (crates/mount/src/handles/programs.rs) guards only SQLite against this. CONTROL=1 kills the writer and not its node. It uses python3-lmdb.

## What was tried

Nothing yet.

## The test

[`lmdb-loses-synced-commits`](../../tests/bugs/lost/lmdb-loses-synced-commits.py) is expected to fail.
