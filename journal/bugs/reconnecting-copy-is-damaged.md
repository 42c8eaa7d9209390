+++
status = "open"
class = "wrong-data"
issue = "**A copy of the block store's disk is damaged, with no error, if the tool reconnects by itself and the volume was mounted and unmounted in between.** Leave reconnecting off, as `nbdcopy` and `qemu-img` do by default."
stories = ["a_reader_that_reconnects_after_a_whole_mount_is_refused"]
+++

# A tool that reconnects across a whole mount makes a damaged copy

## How it shows

A standard NBD client reads part of the disk, and loses its connection. A node mounts, writes and unmounts. The client connects again and reads the rest, so its copy has parts of two moments.

## The cause

The store [refuses a reader once the disk has changed under its connection](live-image-is-damaged.md). NBD gives a client no identity, so one that comes back sends the same bytes as a new one, which must be served.

## The options

| Option | Why not |
|---|---|
| Name the export after the disk's state, and refuse a name that is out of date | Exact, since a tool that reconnects asks for the same name. But it protects only those who use it, unless the unnamed export goes. That would break every backup script that follows the manual, for a case that needs reconnecting to be turned on |
| Tell the client such a name in the handshake | A client that reconnects asks for the name that its user gave it |
| Remember the address of a reader that vanished | A guess: it would refuse the same machine's next backup, and miss a tool that had closed cleanly |
| Refuse mounts while a reader is away | A backup that was killed would keep the farm from starting |

## The test

It is in `crates/store/tests/store/standard_tools.rs`, and is expected to fail.
