+++
status = "fixed"
+++

# A copy of a mounted volume succeeded, and was damaged

## How it showed

`nbdcopy` copied the disk while four nodes wrote, and exited with 0. In four such images `fsck` found 455, 998, 1,200 and 3,306 problems, and in the last it could reach no file.

## The cause

A standard client takes no locks, so each part of its copy was from a different moment. Nothing told it so.

## The options

| Option | Why not, or why |
|---|---|
| A snapshot for each reader | The best for users, but it needs copy on write, and room on the host for all that changes during a copy of 40 TB |
| Refuse reads while any key is registered | A cluster that has crashed leaves its keys, and that is when a copy is most wanted. A mount that came and went between two reads would be missed too |
| Fail once anybody else has changed the disk since the connection was made | Exact for one connection. But a tool that reads a little through each of many would see no change |
| **That, and fail while a client that has written under a key is connected** | A mounted node renews its lease twice a second, so this covers every connection to a live volume |

The store counts each change as it begins and as it ends, and compares the count after a standard client's read. A client's own writes do not count against it.

What is left: a tool that loses its connection and makes another, with a whole mount and unmount in between. NBD gives a client no identity, so the store cannot tell it from a new tool.
`nbdcopy` and `qemu-img` do not reconnect unless asked to. [The manual](../../docs/block-store.md#standard-tools) says so.

## The tests

[`live-image-is-damaged`](../../tests/bugs/lost/live-image-is-damaged.py) failed without the fix. It also copies the stopped volume and puts it back.
`a_reader_is_refused_once_another_has_changed_the_disk_and_while_a_writer_is_connected` has each rule by itself.
