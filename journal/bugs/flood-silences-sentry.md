+++
status = "fixed"
+++

# A flood could silence a node's sentry

## How it showed

By reading: any user who flooded the sentry's port could fill its queue. The questions of the node that was fencing it were then dropped, and its locks moved [while its kernel still had pages](slow-purge-stale-mapping.md).

## The cause

The secret was checked only after a datagram had taken its place in the queue.

## The fix

A socket filter checks it, so the kernel drops a stranger's datagrams before they are queued (`listen_for` in `cluster/src/sentry.rs`). The asker's socket has one too. Such a filter needs no privilege.

## The test

`only_a_question_takes_room_in_the_queue`, in that file. No script floods a real fencing.

## The cost

None, by reading.

## What is left

A flood that fills the link itself makes the machine [one that cannot be heard](big-cache-stale-mapping.md).
