+++
status = "fixed"
+++

# A folder that another node removes under a job can go on counting against its quota

## How it shows

A model, as a tester of 0.7.0, found it.

A job works in a folder that another node removes. The job then looks for one file there, finds none, and ends.
That folder is never freed. After five such jobs, a tree with a quota of six files is empty, and yet refuses any new one with `EDQUOT`.
It still does 30 s later, with no program left on the volume. `quota get` counts six files, and `find` one.

Right (P371, P372, P28): a deleted file counts until it is closed, and on other nodes for a few seconds more.

It takes plain use, and no fault. A job that polls `test -e FOLDER/done` by its full path meets it too, if that races the `rmdir`.

## The cause

The job's kernel keeps the missing name as a negative entry beneath the removed directory, and that holds the directory.
`Follower::discard` (crates/mount/src/metadata/removed.rs) has run before the lookup, and `Follower::is_held` only prunes, which drops no child.
So `Locks::goes_on_lingering` (crates/fs/src/coherence/in_use.rs) keeps the open lock for as long as the kernel keeps that entry.

## The fix

After a lookup in a directory that is known to be removed, the node has the kernel drop that name (`Follower::drop_entry_if_removed`). One task for each such directory does it, in batches.
It costs one notification for each such lookup, and nothing in a live directory.

The tester proposed to discard the directory's entry again. By reading, that drops no child, since the kernel returns at once for an entry that it has discarded already.

## The test

[`removed-directory-counts-for-good`](../../tests/bugs/answers/removed-directory-counts-for-good.py) showed it.

A second model attacked it with 100 jobs that look up names during the removals, and found [a race that stays open](lookup-beside-rmdir-keeps-directory.md).
