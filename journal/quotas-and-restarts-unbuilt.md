+++
topic = "running"
about = "designs for quotas and for handing a mount to a new daemon, neither of which is built"
+++

# Quotas and restarts: two designs that are not built

These were the first sketches of [quotas](quotas.md) and [restarts](handing-a-mount-over.md), which were later built otherwise. Both come from reading the code. Nothing here has been measured.

## Quotas

- Each inode gets a tag: none, or the id of its tree's top directory. A new inode inherits it, so a volume without quotas pays nothing. `quota set` walks the tree, and a move between trees gives `EXDEV`.
- One hook at the end of a transaction compares each inode before and after, and adds the difference to the node's own slot. Usage is the sum over the slots, which `fsck` can check.
- Allowances work as shares of the store's headroom do, and are renewed by asking the live nodes.

A central table under a lock would make a renewal one step. But a write-back in a demote would then need that lock, and a repair would have to keep an inode with no name.

## Handing a mount over

A fenced node already keeps its mount and reopens its files, so I took a restart for a fencing by choice, followed by an `exec`. Three things are missing.

1. The new process needs what the kernel still believes: lookup counts and modes, the tree of directories, bounds on sizes, handles and untold losses. That is about ten records, in a form that two releases share.
2. A new incarnation has none of the old one's record locks, and their holders would be killed. The masters would have to pass them on.
3. Between the two incarnations another node may free a file that is open here. They could overlap, but a SAN gives a machine one key at a time.

I wrongly guessed that rolling upgrades needed nothing from 0.4.0, since a later release could go on speaking protocol 13 until every member has been replaced.
