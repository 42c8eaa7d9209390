+++
topic = "running"
about = "built but not merged: how `glockworks restart` replaces a daemon while programs keep their files and locks"
+++

# Handing a mount over

**`glockworks restart` is built (up to 83a137ea), but is not in the product.** It touches 130 files, and neither the whole suite nor a second reader had checked it.
The simulator's races under restarts failed with seed 2, and the change to the simulator that should mend that (7d4c4810) is unverified. If the heir has not joined within 6 s, lock holders are still killed.

A new daemon meant a new mount, so an upgrade had to wait for every job on the node, and stranded its containers.

## Options

| Option | Why not |
|---|---|
| A fencing by choice, then `exec`. This was the first sketch | Lock holders are killed, and another node can free an open file in between. Ends of files are hidden, which has known issues of its own |
| The same incarnation goes on in the new process | Every counter that peers remember would pass between releases, with duties and ledger writes in flight under one key |
| Old and new overlap | A SAN gives a machine one key at a time, and whatever started the daemon knows one pid |
| **A clean leave with an estate, then `exec`** | Chosen. Only this one was built |

## The estate

The old incarnation writes everything back and leaves, but is marked dead, so the masters keep its record, `Open` and `Watch` locks.
One change of the view removes it and admits its heir, and each master then renames those locks. A shard that is being rebuilt waits for the heir's report instead.
After 6 s a fencing is assigned, by the same compare-and-swap, so there is either an heir or a fencing. A late daemon kills the holders before it joins.

Because `Watch` locks stay, no file grows unseen, and no end need be hidden. News of growth, owners, moves and removals waits for the heir.

## The mount

`mount::handover` first has the new program rehearse. It then stops giving timeouts and takes back names and pages, while calls are still served.
Only then are requests held, for at most 750 ms at a time, since a held one may have a kernel lock that a recall needs. A thread that waits for such a lock would hang `exec` too.
Waits for record locks are withdrawn unanswered, and begin again in the heir, at the back of the queue. If `exec` fails, the old daemon is its own heir.
The old supervisor stands by until the new one watches.

The state is the records themselves, in postcard. So a change to any of them needs a new `LAYOUT`. No test enforces that yet, though the rehearsal refuses what does not decode exactly.

## A wrong guess

I first waited until two searches had cleared each retained page (the commit "Hand a node's mount to a new daemon"). The first real run was refused after 10 s, while the kernel counted 20 pins that were not the test's.
A graphics card keeps such pins for good. The pipes that hold the frames are now handed over with the other descriptors.

## Figures

On an unoptimised build and a busy machine, four restarts of a nearly idle node took 0.3 to 0.5 s. From holding calls until the heir had joined was 142 to 176 ms.
A node with millions of cached inodes has not been measured. Otherwise a request pays for one more test of a flag, and each timeout for another.
