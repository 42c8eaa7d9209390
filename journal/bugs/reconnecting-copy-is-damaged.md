+++
status = "fixed"
+++

# A tool that reconnects across a whole mount makes a damaged copy

Its finder was not noted when it was listed.

## How it shows

A standard NBD client reads part of the disk, and loses its connection. A node mounts, writes and unmounts. The client connects again and reads the rest, so its copy has parts of two moments.

## The cause

The store [refuses a reader once the disk has changed under its connection](live-image-is-damaged.md). NBD gives a client no identity, so one that comes back sends the same bytes as a new one, which must be served.

## The fix

They do differ in one thing: a new copy begins at the disk's first byte, and a resumed one does not. The store notes each standard reader that has not said goodbye (`store::copiers`).
Once the disk has changed since such a reader came, a new connection is served only if its first read is of the start. A connection's first read is answered before its second is looked at, so a tool that has any of the disk has the start.

The file `unfinished-copy` carries that over a restart, after which the disk is taken to have changed.

## The cost

After a copy that was killed or refused, a tool that first reads elsewhere, such as `qemu-io`, gets `EPERM` until that file is removed. The store's log says so. `nbdcopy` and `qemu-img` go on working.
A tool that hangs up cleanly between pieces, or reads the start again at each connection, cannot be told from several tools.

## The other options

| Option | Why not |
|---|---|
| Name the export after the disk's state, and refuse a name that is out of date | Exact, since a tool that reconnects asks for the same name. But it protects only those who use it, unless the unnamed export goes. That would break every backup script that follows the manual, for a case that needs reconnecting to be turned on |
| Tell the client such a name in the handshake | A client that reconnects asks for the name that its user gave it |
| Remember the address of a reader that vanished | A guess: it would refuse the same machine's next backup, and miss a tool that had closed cleanly |
| Refuse mounts while a reader is away | A backup that was killed would keep the farm from starting |

## The test

`a_reader_that_reconnects_after_a_whole_mount_is_refused`, in `crates/store/tests/store/standard_tools.rs`, was expected to fail. It passes, and now also restarts the store.
