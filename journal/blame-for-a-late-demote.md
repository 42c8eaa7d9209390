+++
topic = "locks"
+++

# Who is to blame for a late demote

## The problem

A node can answer every pulse and still sit on a lock that was called back; one stuck inode then freezes the
farm. It must be fenced. But most late demotes are innocent: the holder is waiting for another lock, for the
host of an inode, for a replay or for the disk.

## Options

Only the last was built.

- **A plain timeout** fences the whole chain of waiters behind one bad node, and everyone when the store pauses.
- **A graph of waits** across the masters would find the end of the chain exactly. But masters do not talk
  to each other, and waits for the disk or a peer are not theirs to see.
- **Excuses.** A holder that is itself waiting says so each second, and its master's patience starts
  again. That was 12 s, and is [now 5](shortening-the-stall.md#less-patience-and-more-to-say). The one at the end of the chain has nothing to say.

The lock client knows about waits for locks. The member adds the rest (`explain_delays`): a lapsed lease, a silent
disk, a call over a second old, or any fencing in progress.

## Three holes, all found by reasoning

- **A disk can answer writes and hang on flushes.** The lease is then renewed, the disk is not silent, and a
  demote that must flush has no excuse. So a node with a callback over a second old sends a flush of its own, and a slow one is
  its excuse. Timing every request would be exact, but costs something on every one.
- **A master that was cut off has heard no answers.** It acts on blame only for a node that it has been in touch
  with, both ways, for the last 3 s. Otherwise it is a matter of silence, which takes a majority.
- **The oldest node delays its report on purpose**; see `when-etcd-forgets.md`.

## What it costs

Any long wait on a node excuses all of its late demotes, so a guilty node that is also waiting escapes for up to a
minute. Its victims get errors within their deadlines. We prefer that to fencing a healthy node.

## A hung node that waits for its own victim

That escape broke the limit of 10 s. One node hangs with a page. Another takes the page before it and waits. The hung node
asks for that one, and now each is the other's excuse, until their calls fail at 25 s.

- *A shorter limit on such excuses* would fence a rename that honestly waits a round of 96 nodes. Not built.
- *Only the waits of the task that holds the lock* would miss a holder that waits behind another local task. Not built.
- *The node tells when it has hung*, chosen (`fs::locking::recalls`). Only two things on our side can hold up a recall from the
  kernel: taking that file's dirty pages, and changing its size. A recall that stands still for 3 s without either has hung, and the
  node stops pleading waits for locks or hosts. The disk, a recovery and real progress still count.

The simulator's hang had stopped only recalls of names and attributes, so it could not show this. It now stops recalls of pages too.
What is left: a hung node whose truncate of that same file is itself waiting for a host is excused while it waits.

## A disk that is slow, and never silent

On real machines, 700 ms on the store's link, or a disk of 20 operations a second, got healthy nodes fenced for keeping a lock. The disk was an
excuse only while one request took a second, and a demote is many in a row. Now a request of 100 ms within the last second is one too, unless a recall
has stood still for half a second: otherwise a busy disk would cover for a hung node.
