# SQLite in WAL mode loses sight of a committed transaction

**This bug is open.**

## How it shows

SQLite in WAL mode loses sight of a committed transaction when its node crashes while another has the database open. Use a rollback journal.

## The cause

SQLite keeps the index of its log in a shared mapping that it never syncs, and trusts that for as long as any connection lives. A crash may lose unsynced stores, so the survivors have an index without the last commit. By reading, the next writer overwrites that commit.

The background is in [A lock for each page](a-lock-for-each-page.md).

## What was tried

Nothing has been tried. The rollback modes lost nothing in the same runs.

## The test

[`sqlite-wal-hides-commit`](../tests/bugs/wrong/sqlite-wal-hides-commit.py) is expected to fail.
