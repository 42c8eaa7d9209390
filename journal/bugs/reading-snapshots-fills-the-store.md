+++
status = "open"
class = "false-errors"
issue = "**Each snapshot that is looked into takes up to 8 GiB of the store's disk**, until it is deleted."
scripts = ["reading-snapshots-fills-the-store"]
+++

# Each snapshot that is looked into takes up to 8 GiB of the store's disk

## How it shows

A model, as a tester of 0.7.0, found it.

Each snapshot of the block store that anybody looks into takes 64 MiB to 8 GiB of the store's own disk, and keeps that until it is deleted.

Here a user runs one `ls` over the served snapshots of an idle volume. They are unmounted again, but the host is now full, and the farm's writes give ENOSPC.
On a volume of 512G or more and a host of 2T or more, each takes 8 GiB, so the default schedule's 31 can take 248 GiB. By reading, `fsck --snapshot` and `snapshot mount` do the same.
Right: a snapshot is read-only and never changes (P170, P231), and takes room only for what is overwritten or deleted (docs/backup.md).
It takes plain use, by any user. With CONTROL=1 the user lists only the snapshots' names.

## The cause

`open` in cli/src/snapshot/folders.rs starts an ordinary store on the copy. That allocates a file `reserve` there (store/src/reserve.rs), as much as the host can spare,
though it will never take a write. `Folder::take` removes the copy's reserve, but nothing removes this one.

## What was tried

Nothing yet.

## The test

[`reading-snapshots-fills-the-store`](../../tests/bugs/answers/reading-snapshots-fills-the-store.py) is expected to fail.
