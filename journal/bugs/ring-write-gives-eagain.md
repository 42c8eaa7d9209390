+++
status = "fixed"
about = "a write through an `io_uring` gave `EAGAIN` at an old end, and so did racing appends"
+++

# A write through an `io_uring` gave `EAGAIN` at an old end

## How it showed

A write through an `io_uring` gave `EAGAIN` if its offset was a size that this node's kernel had had since the last write here, however long ago another node had changed it.
So did 40 to 87 of 100 `RWF_APPEND` writes beside another node's appends, though their entries were intact. That was the commonest violation in the check of the promises.

## The cause

A request [does not carry its call's flags](../what-a-request-leaves-out.md). Since believing the submission queue had [lost data](reused-ring-entry-overwrites-append.md), the daemon refused every write that could be an append from an old size.

## The fix

**An old end is retired before the change of size returns.** An append reads the size under the kernel's lock on the file. So once the kernel has the new size, a call of the daemon's own takes that lock (`cache::sizes::ends`).
No append from the old size can be on its way after that, and a write there is no longer in doubt. If `/proc` shows that our call is queued behind another, the growth does not wait, since that one may be waiting for the growth.

**An entry that appends the request's own bytes is believed.** It must name the file, its length must fit, its buffer must match the request's first 4,096 bytes, and no entry that fits may say otherwise. A mistake in this direction overwrites nothing.

## The test

`ring-write-gives-eagain` and `intact-ring-entry-gives-eagain` in `tests/bugs/wrong`. `real/transfers.rs` again allows a ring no error at an old end, nor in a race of appends.

## The cost

By reading, each growth or shrink costs one more request on every other node that has the file open for writing without `O_APPEND`, or a millisecond if a call there has the kernel's lock.
It waits for at most a second for that. On a busy machine, one node's appends to such a file took 790 µs in place of 690. A look into a queue also reads the buffer of each entry that fits.

Believing an entry brings back one rare misplaced write, which destroys nothing. It is described with [what is left](racing-ring-write-is-in-doubt.md).

## Attempts to break it

A ring appended one buffer in five lengths beside another node's appends, for 4 s in each of six settings. No byte was lost or doubled. With as many entries as appends, none failed. With fewer, [a longer entry was believed](longer-ring-entry-misplaces-write.md).

Two of the settings had links, renames, unlinks, `chmod`, `fsync` and `SEEK_END` on the file meanwhile, which take the kernel's lock that retiring an end needs. The other node's longest append took 0.11 s.
Retiring beside a fencing was only read: its wait ends after a second, and a file has at most one such call.
