+++
status = "open"
class = "false-errors"
issue = "**A nearly full volume gives `ENOSPC` while holes that were only read hold room,** up to 16 MiB on each node that has their file open with `O_RDWR`. One large `fallocate` can meet more, up to a quarter of what was free, and so can any write in the 10 s after a volume has suddenly filled. Close those files."
races = ["small-loans-refuse-write", "read-holes-fill-volume"]
+++

# Small loans still take room from writers

Found while making the fix that is named below.

It is what [the limit on loans](read-holes-fill-volume.md) has left, and a cost of [lending](../lending-blocks-to-holes.md). `statfs` counts that room as used.

It is left to try to have a call that finds no room ask every node to call its loans in, and then start again. That needs a new message, and takes pages from mappers that were about to store to them, which then get `SIGBUS`.

[`small-loans-refuse-write`](../../tests/bugs/wrong/small-loans-refuse-write.py) shows it. So may [`read-holes-fill-volume`](../../tests/bugs/wrong/read-holes-fill-volume.py), if blocks that have gone back are freed late.
