+++
status = "fixed"
+++

# Another node's truncate or write came between the pieces of a long write

## How it showed

One node wrote 64 MiB with one `write`, and another emptied the file meanwhile. Both succeeded, and the file had its full length, with zeros at its start. Neither order of the calls gives that.
Two nodes that wrote the same 4 or 16 MiB left a mixture in one round of a hundred. It needed no fault, and did not happen within one node. An independent tester of the clients found it.

## The cause

The kernel sends a write in pieces of at most 1 MiB or 256 segments, and `Node::write` took the inode's lock for each alone. A piece [does not say](../what-a-request-leaves-out.md) whether more will follow.

## The fix

**A later piece is written only if the file's lock has stayed on this node since the piece before. Otherwise the call ends short** (`mount::pages::long_writes`). That alone makes every call whole, at any length and pace.

To make short writes rare, the daemon reads the call's length from its caller, and keeps the lock until the last piece, or for 2 s. In 1,080 races no file was mixed and no call was short. Before, 213 were mixed.
A `stat` beside a program that writes 1 MiB every 30 ms takes 6 to 12 ms.

The prototype trusted any keeper that it still had. One from before a fencing keeps nothing, so the lock's stay is now compared in every case. That was found by reading.

If `/proc` shows neither the call's extent nor its thread's count of bytes, a new call that starts where the last ended is taken for a later piece, and gives `EAGAIN` if the lock has moved.
The simulator met that, since its model of `/proc` gave no length for a direct write. It does now.

## The cost

- A write that lasts over 2 s beside a rival is short, and so can be a raced call of over 255 short segments.
- Long writes to one file take turns between nodes, as on ext4.

| Turns a second, two runs of a build that is not fit for timing | Before | After, with [a design that lost](../closing-commits.md) |
|---|---|---|
| Writes of 8 KiB | 19,172, 19,292 | 18,169, 17,660 |
| Writes of 4 MiB to one file, from three nodes | 102, 95 | 124, 127 |

## What was tried

A build kept the inode's lock, as a `SizeHold`, for 100 ms after each full piece, and let the next piece borrow it. The script then passed: the truncate waited, and the file was empty.

But the lock then stays for as long as full pieces keep coming. An ordinary user wrote 1 MiB every 30 ms, and another node's `stat` of that file took 7.7 s in place of 6 ms.
It ended only because the writer's healthy node **was fenced** for not giving up the lock. So the change was left out.

Two refinements were left:

- A look at the caller could tell one long call from many short ones. But a user sets the pace of a single call too, through the pages of its buffer, and it can have 2,048 pieces.
- A limit on the whole hold would keep the node from being fenced. Longer or slower writes would still be split, and any call from another node could wait that long.
  The hold also needs the inode's lock for one node alone, so it would end the sharing of a file that several nodes write at once.

The limit on the whole hold was then built, in 859954b, and taken out again. It keeps the lock for 100 ms after each full piece, and for at most 2 s in all.
Three runs each, of a build that is not fit for timing, on three cores:

| | Without | With |
|---|---|---|
| A write of 16 or 64 MiB is split | 6 of 6 | 0 of 6 |
| A write of 1,500 MiB is split | 3 of 3 | 3 of 3 |
| The other node's longest call beside that | 0.06 to 0.12 s | 4.3 s |
| `stat` beside a program that writes 1 MiB every 30 ms | 7 to 22 ms | 3.2 s |

So it is not exact: whether a write is whole depends on its length and on the machine's load. And it makes every look at a file that is being written take seconds.

Two wrong guesses came first. A full piece is not 1 MiB unless the buffer starts on a page. And we left hot files out, which cured nothing, because one node that watches the size is enough to make the file hot.

We concluded that there was no cure, since the program sets the pace between pieces. The mistake was to rule out a short write, because its caller would go on at the same offset. It does, but in a new call, and each call is then whole.

## The tests

[`long-write-is-split`](../../tests/bugs/wrong/long-write-is-split.py), [`long-writes-mix`](../../tests/bugs/wrong/long-writes-mix.py), and [`slow-write-is-split`](../../tests/bugs/wrong/slow-write-is-split.py), whose write stands still until the other node has had the lock.
