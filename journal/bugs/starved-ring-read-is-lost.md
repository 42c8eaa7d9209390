+++
status = "open"
class = "lost-data"
issue = "**A read of over 1,020 KiB through an `io_uring` can end with bytes from its own start**, if a later part of it fails while other reads use the same descriptor, or fails with `EIO`. It is likeliest for a read into a shared mapping on a starved machine. Read less at a time, or with `read`."
races = ["starved-ring-read-is-lost"]
+++

# A ring's read into a mapping is lost on a starved machine

## How it shows

The suite found it on a starved machine. In `reads_and_writes_do_what_was_asked…`, a read through an `io_uring` returned its count, and another node did not see the bytes.
A model repeated that in six of six runs, two at once beside 20 or 24 busy loops on four cores. All three kinds of ring and all three disturbances met it, and no other way of reading did.
A second model, as a tester, ran the same against release 0.7.0, which lost reads in one of two runs.

## The cause

In the script, the first 255 pages of the buffer are right, and the rest holds the source's *first* bytes, on both nodes. `msync` succeeds, and no frames have been given up. So [the flood of suspects](suspect-flood-fails-sync.md) in the first logs was not the cause.

The rest is inferred from those bytes, and from the fix's effect. The kernel splits the read into requests of 255 pages. We [refuse](ring-read-into-mapping-is-refused.md) a later one, which makes the read short.
The ring asks for the rest, but from the offset at which it began, as [at a file's end](ring-read-repeats-files-end.md).

## What is mended

A handle remembers its last refusal. If its next read is as long and begins earlier, that gets `EBUSY`, and the ring reports the bytes that it has.
After that, the script showed nothing in eleven runs, and the starved test passed four of four.
It costs no event. A program's own read that looks the same, straight after a refusal, gets `EBUSY` once.

## What is left

By reading, two cases remain, and neither has been run. Another read on the handle can come between the refusal and the ring's next request. And a later request can fail for another reason, as in an outage.

## What was tried

The guess was that `keeps_stores`, in `pages::direct_reads`, is true of a file whose frames have gone. By reading that is so. But each of these, added to the last, still lost reads in two of two runs, and all were reverted. The commits are e79893fb b3baa932 eb1414f0.

1. Giving frames up counts as failing to retain them, and their stores are merged first.
2. So does letting them go in a search that is short of room.
3. No read counts on retained pages while over half of the room is taken.

## The test

[The script](../../tests/bugs/lost/starved-ring-read-is-lost.py) showed it within its first few reads in each of four runs without the change, one of them with 0.7.0. It stays a race, since it starves its cores and the bug is only partly mended.
