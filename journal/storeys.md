+++
topic = "working"
+++

# The mount in storeys

The storeys have since been [replaced by named fields](shape-of-mount.md).

**The problem.** `Session` had 255 methods in 31 files, and `KernelCache` 102 in 11. Each could reach every field, and 42 imports broke the layers.

**Chosen** (a9c639f7). Each is a stack of types, and each of those dereferences to the one below. The compiler then refuses any call upwards.

| A session, from the top | The record of the kernel's caches |
|---|---|
| `Session`: the dispatcher, and `open`, `stat` and `fsync`, which need all the rest | `KernelCache`: what `fs` calls |
| `Names`, `Paths` | |
| `FileData`, `SizeGate` | `SizeCache`, `PageCache` |
| `OpenFiles` | |
| `Serving` | `MetadataCache`, `Gateway` |

A script listed which folder called which method, and the order came from that. About a dozen methods had to change storey, and hardly a body changed.

| Option | Verdict |
|---|---|
| Peers that name each other, as in `self.files.check_handle()` | Reasoned. It shows where each method lives, but changes most lines of the crate, while three other changes to it were under way |
| Free functions that are given only what they need | Reasoned. A lookup needs the file system and nine records |
| Storeys | The walls work one way only: a storey sees all that is public below it. A call to the bottom follows up to four pointers |

**My wrong guess** was that names belong at the top whole. A write must expire attributes, so the record of timeouts (`metadata`) lies below pages, and only the calls on paths lie above.

**It did not make the crate smaller.** It grew by 233 lines. A search for repeated runs of five lines found only constants, fields and signatures, so a smaller crate needs fewer mechanisms.

## A member too

`cluster`'s `Core` had 143 methods. It is now `Core`, `Fencer`, `Standing`, `Locking`, `Calling` and `Life`, and the largest has 46.
By files, everything called everything: nearly any part can give up, which sends a last pulse, which reports on every part. Moving 21 methods broke that ring.
Calls and locks, the hot path, turned out never to give up, save where a master's message or a demote fails, so they lie lowest.
