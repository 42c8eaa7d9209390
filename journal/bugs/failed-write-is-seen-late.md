+++
status = "open"
class = "wrong-data"
issue = "**A hot file can grow after an append to it has given `EIO`**, if the host had done it and was waiting for the disk or another node. Read the file before writing it again."
races = ["failed-write-lands-later"]
+++

# A hot file grows after an append has given `EIO`

## How it shows

A host does an append in time, but cannot commit it or tell the file's watchers before the call's deadline. The call gives `EIO`, `stat` shows the old size, and later the new one.

By reading, a call that is failed before its own deadline, as when [an outage ends all calls together](../../ARCHITECTURE.md#deadlines), can also still take effect for 4 s after it was sent.

## The cause

A write that is on its way to the disk cannot be called back, and a call may not outlast 30 s. Until the commit, a host describes the file as it is on the disk.

## What was tried

[Deadlines at the host](failed-write-lands-later.md) stop every change that has not been made in time.

A host could hold `stat` back while it has a change whose deadline has passed. That would not reach `sendfile` or a mapping, which go by their kernel's size and ask nobody, so it was not built.

This stays as a limit, which P44 allows. A local file system avoids it only by having no deadline.

## The test

The simulator's `late_writes::an_append_that_fails_during_its_commit_is_seen_at_once_or_never` is expected to fail.

So is [`failed-write-lands-later`](../../tests/bugs/wrong/failed-write-lands-later.py), which finds a failed append in the file after an outage. That is the host's own: a search of the store's files
found it there before the outage ended. It gave `EIO` because the other nodes could not be told.
