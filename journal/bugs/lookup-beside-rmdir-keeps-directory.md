+++
status = "open"
class = "false-errors"
issue = "**A folder that another node removes while a job is looking up names in it can go on counting against its quota**, as one file, for as long as the job's kernel caches the missing name."
races = ["lookup-beside-rmdir-keeps-directory"]
+++

# A lookup that races another node's `rmdir` keeps the folder from being freed

## How it shows

A model, as a tester, found it in an attack on [the fix for later lookups](removed-directory-counts-for-good.md), of which it is the rest.

100 jobs each look for a new name in their own folder every 3 ms, while another node removes the folders. 20 s after the jobs have ended, the empty tree still counted 8, 14 and 16 of them, in three runs. 0.7.0 counts all 100.
None stayed if the jobs paused during the removals, or always looked for the same name. Promises: P371, P372.

## The cause

By reading: a lookup that is answered just before word of the removal still has its entry in use while `Follower::discard` runs, so the kernel keeps that entry. `Follower::drop_entry_if_removed` sees only later lookups.

## What was tried

Nothing yet. The removal could also drop the names whose replies have not been taken in.

## The test

[`lookup-beside-rmdir-keeps-directory`](../../tests/bugs/answers/lookup-beside-rmdir-keeps-directory.py).
