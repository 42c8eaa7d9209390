+++
topic = "store"
about = "why the store wrote 2.7 times the job's data, long writes that were logged by mistake, and what a forced write waits for"
+++

# What the store writes, and what a commit waits for

**The problem.** At the peak the store's disk was 80% busy, and took 550 MB/s for 210 of data. A batch of the log took 0.7 ms on a quiet host, and a commit 1.6.

**My wrong guess** was that the disk was nearly full. It is busy because the log's writer goes from one batch to the next: 1,200 batches of 0.67 ms are 80% of a second, whatever they hold.

## Long writes that were logged

A long write went through the log if *any* change in the same 2 MiB of its file was still there. A stream has a short piece every few mebibytes, and a node puts long outputs beside short ones.

Only a change of the same sectors can be replayed over it, so that is now the rule. A neighbour in the log only makes it go through the page cache, where a checkpoint may meet it.
A short write likewise waits only for a long one that it overlaps. A long one holds checkpoints back, so a later neighbour cannot reach the page cache meanwhile.

One node wrote 2,000 MiB with `fio`, and another read it. Guided builds ran in turn, twice, on four crowded cores and a busy disk, so the rates say little. The new build also has [the new records](the-path-of-a-byte.md).

| | Written to the host's disk, MiB | Write, MiB/s | Read | The store's loops: ms for a MiB written | For one read |
|---|---|---|---|---|---|
| Before | 2,382, 2,382 | 420, 719 | 698, 811 | 0.66, 0.66 | 0.65, 0.63 |
| After | 2,105, 2,120 | 752, 662 | 904, 749 | 0.50, 0.54 | 0.54, 0.59 |

**The aim of 3 GiB/s for a stream is not met, and was not attempted.** It allows a thread 0.33 ms for a mebibyte. The node's loop takes 0.45 to 0.55, mostly in the kernel's copy, and so does a buffered reader itself.
Other threads could take the first, and only large folios the second. A stream's pieces also have a gap of one block every few mebibytes, presumably for its tree, which cuts those reads in two.

The main job's short writes still go to the disk twice, so it writes only 2 to 5% less.

## What a commit waited for

| Cause | How it showed | Now |
|---|---|---|
| The parity was a loop over bytes, which the guided build did not widen | 0.5% of all samples, or about 80 µs of each batch | It is in words |
| Nearly every tile waited for a worker to take its room on the host | 0.9 calls of `fallocate` a task, at 39 µs and two wakes | A stripe that is filled in no order is taken whole once over a quarter is needed |

[The path of a byte](the-path-of-a-byte.md#records-of-our-own) has the processor time that each saved.

## Reasoned about, and not built

On this disk, 160 KiB took 151 µs to write and 113 to flush, and a receipt 93 and 116. Those are means of 300, on a busy machine.

| Option | Gain | Why not |
|---|---|---|
| Answer before the receipt is durable | Nearly half of a commit | A power cut and rot together would then lose [a confirmed batch in silence](bugs/store-misses-paired-rot.md) |
| One flush for a receipt and the next batch | None: 2.5 rounds of 357 µs, against 1.5 of 473 | |
| A thread for the receipts | Under a tenth | |
| A second copy of the batch, elsewhere and in the same flush, in place of the receipt | A third at the peak, and half for a lone `fsync` | It is as safe, but writes the peak's data three times, in more batches. It would suit short batches, and is the next thing to try |
| Write tiles once, in place | 100 kB a task | Their sums must be durable first, so a tile would wait for two batches and a forced write of its own |
| Take the host's room at the checkpoint, on the credit of the reserve | What is left of `fallocate` | Another program could take the room first, and the log would then fill with writes that were confirmed |
