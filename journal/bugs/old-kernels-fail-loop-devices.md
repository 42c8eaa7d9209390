+++
status = "fixed"
+++

# Before Linux 6.6, every second write by a loop device or AIO failed

## How it showed

On 6.1, `mkfs` on a loop device and a mounted image gave `EIO`, and AIO gave `EAGAIN` by turns, though no other node had the file. So Apptainer could have no writable overlay on the volume.

## The cause

The node cannot see whether such a caller appends, so it [refuses the write](../writing-through-the-cache.md#appends) unless the kernel can have only the true size.
But each write through the cache counted as a possible append, and its end was listed as a size that the kernel may have, even in the middle of the file. The next write found two sizes, and its refusal cleared the list.

## The fix

That end is listed only for the next piece of a direct append. A write through the cache is placed before its first piece, so it lists none.
By reading, the first such write after another node has changed the image's size still fails.

## The test

[`guest/writes`](../../tests/guest/writes.sh) writes by AIO, and then into an ext4 image that the other node reads. It fails on 0.6.0 with Linux 6.1.
