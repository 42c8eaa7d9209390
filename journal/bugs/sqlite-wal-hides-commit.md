+++
status = "fixed"
+++

# SQLite in WAL mode loses sight of a committed transaction

## How it showed

SQLite in WAL mode loses sight of a committed transaction when its node crashes while another has the database open. Use a rollback journal.

## The cause

SQLite keeps the index of its log in a shared mapping that it never syncs, and trusts that for as long as any connection lives. A crash may lose unsynced stores, so the survivors have an index without the last commit. By reading, the next writer overwrites that commit.

The background is in [A lock for each page](../a-lock-for-each-page.md).

## What was tried

The rollback modes lost nothing in the same runs.

**A sync at each unlock** was built, as NFS does it. SQLite changes its index under an `fcntl` lock, so no file's name need be known. Before an unlock took effect, the daemon had that file's mapped pages written back, and made them durable.
A variant first synced the whole node, so that the index could not get ahead of the log. A program committed without pause, its daemon was killed at a random time, and a connection on another node then counted the rows.

| The other connection | `synchronous` | Crashes that hid a commit | With the sync | Commits a second, without and with |
|---|---|---|---|---|
| Idle | `FULL` | 12 of 12 | 3 of 12 | 277, 205 |
| Idle | `NORMAL` | 12 of 12 | 3 of 12, or 2 with the variant | 499, 197 or 189 |
| Reading all the time | `FULL` | 6 of 25 | 4 of 25 with the variant | 52, 45 |
| Reading all the time | `NORMAL` | 6 of 25 | 1 of 25 with the variant | 58, 50 |

Several of these ran at once on four processors, so the rates are rough. The sync does not end the bug. The likely reason is that SQLite reports a commit whatever its unlock returns, so a daemon that dies
during the sync cannot make the commit fail. And every program that stores to a mapping under a lock would pay for a commit at each unlock. So it was not kept.

**A refusal** was first thought to have to tell this use from the ones that are promised. All that the daemon sees is a file that two nodes map for writing and lock with `fcntl`, as they do for any shared table.
Failing the survivors' mappings after a crash would likewise end programs that are promised to go on.

## The fix

**The file's name tells that use from the others.** Each of SQLite's connections keeps byte 128 of the `-shm` file locked. A request for exactly that byte, in a file whose name ends so, also takes
a lock on it for the whole node, in the family of the claims. A second node gets `ENOLCK`, which SQLite reports as "locking protocol" after 11 s of tries, and its log says why, once a minute.
The node's lock ends when the last handle that can write to that file is closed, or with the node. The next connection then finds itself alone, and rebuilds the index from the log.

Any number of connections on one node work as before. Those who used one WAL database from several nodes at once lose that, and so does any other program that locks just that byte of such a file on two nodes.

## The test

[`sqlite-wal-hides-commit`](../../tests/bugs/wrong/sqlite-wal-hides-commit.py) had a reader on a second node throughout. It now has two writers on one node, and demands the refusal and its line in the log,
all ten commits after that node's crash, and that a third node can take over.
