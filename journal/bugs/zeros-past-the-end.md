+++
status = "fixed"
about = "as on ext4"
+++

# A cached read shows zeros past the end

## How it shows

A cached read shows zeros past the end if a write on this node overlaps another node's truncate. Read through a handle that is open for writing too.

## The cause

One page past the new end is still handed out, and a writer on this node raises the kernel's size before the reader has looked at it.

[A punch used to do the same](punch-shows-zeros-past-the-end.md). By reading, a zeroing without `FALLOC_FL_KEEP_SIZE` still can, but only to a `sendfile` or `splice` through a handle whose reads bypass the cache.

The background is in [Readers of a growing file](../readers-of-a-growing-file.md).

## What was tried

A truncate now [lowers every watcher's size](fionread-gives-old-size.md) before it returns, so a later append no longer starts from the old end. That leaves writes that overlap it.

Refusing the page was built, and run in the simulator. A writer was starved after its reply, another node cut its bytes off, and a starved reader sent the last page, 400 times.
Without the refusal all 400 answers were right. With it, 362 were `EIO`, which a mapping would get as `SIGBUS`. So it was taken out.

The refusal was restored once more, in an attempt whose code was not kept. It cut reads short, and did not lower the rate of zeros on real mounts.

No fix is left to try but to keep the truncate from taking the lock until the writer has run, and a recall may not wait for that.

A second reader agrees. `fuse_direct_write_iter` raises the size in the writer's own thread, after the reply, and `filemap_read` never checks that a page which it has taken is still the file's.

## The verdict

This is nearly the same as a local disk. Beside writes and truncates, ext4 showed zeros in 69 of 4.4 million reads, and XFS in none. Our window is longer, since it lasts until the racing write returns, and the kernel raises the size then without asking.

## The test

[`zeros-beside-truncates`](../../tests/bugs/wrong/zeros-beside-truncates.py) makes the same writes, truncates and reads on ext4 and on two nodes. It fails for any kind of answer that only Glockworks gives,
and for zeros that outlast the race. If Glockworks shows zeros and ext4 has shown none in 20 s, it is skipped.

On real mounts Glockworks has not shown the zeros in that test, and ext4 shows them within seconds. Ours need a writer that is starved after its reply.

ext4 has no cache of another node's to keep, so its cause is not ours: its reader takes no lock, and copies from a page whose tail a truncate is zeroing. The calls and the answer are the same.

The simulator had a story that starved the writer and the reader, and was expected to show the zeros. It guarded no fix, and went with this verdict. 16e49e38 has it, in `crates/sim/tests/scripts/zeros.rs`.
