+++
status = "open"
class = "lost-data"
issue = "**SQLite's WAL mode lets a second node in beside a reader who cannot write, and a crash then loses commits**."
scripts = ["wal-viewer-lets-second-node-in"]
+++

# SQLite's WAL mode lets a second node in beside a reader who cannot write, and a crash then loses commits

## How it shows

An independent tester of a studio's programs found it, on release 0.5.0.

An SQLite database in WAL mode belongs to one user, with mode 644. Another user's viewer has it open on node 0, where the owner's program has since ended.
The owner now opens it on node 1, and is not refused. It commits with `synchronous=FULL`, and node 1 crashes. Every node then lacks those commits, and the next writer overwrites them for good.
Right: node 1 is refused (P284), or what it has committed survives (P2, P19). It takes one crash.
`keep_wal_on_this_node` (crates/mount/src/handles/programs.rs) makes its guard part of the node's `Claim::Write`, which `drop_unused_claim` gives up once no handle can write.
SQLite opens the `-shm` file read-only for a user who may not write it. That viewer's lock on byte 128 then has no guard, yet stops everybody from rebuilding the index.
CONTROL=1 gives the database mode 666, and node 1 is refused. CONTROL=2 puts all three programs on one node, and kills only the writer.

## What was tried

Nothing yet.

## The test

[`wal-viewer-lets-second-node-in`](../../tests/bugs/lost/wal-viewer-lets-second-node-in.py) is expected to fail.
