+++
topic = "proof"
+++

# Fuzzing without coverage

The fuzzers had to run on stable Rust, in `make test`, with the same cases each time. libFuzzer was reasoned
about and not tried: it wants another toolchain and a corpus, and runs one function in one thread, while the
store and the master are servers. Random bytes would stop at the first checksum or enum tag.

So each target starts from something valid. Blocks are real, spoiled, and sealed again. Messages are made up
by a serde *deserializer* that answers every question with a suspicious number, which gives a generator for
any message type with no code for each. Ids and addresses that mean something to the target are mixed in.

## Found

| By | What | In a release build |
|---|---|---|
| Trees in use | A tree led to a free block, which the allocator then gave to the same tree | Panic |
| A running master | A view update from the last epoch overflowed | Wrapped, harmlessly |
| The simulator's `repair` | An inode's count of blocks overflowed in `stat` | A wrong size |
| The same | A leaf with keys outside its parent's bounds: the reaper found an item that it could not remove, for ever | A hung node |
| The same | An inode flagged as unsure of no link: a lookup kept trying to settle it | 26 s of spinning, then an error |
| The same | fsck's and the repair's own faults: see [repairing a volume](repairing-a-volume.md) | |

The decoders, the NBD server, the listener, the lock tables and replay showed nothing. That is weaker
evidence than a fuzzer with coverage would give.

A minute of each at commit 9183bbf, on a busy machine, found nothing more:

| Target | Cases |
|---|---|
| Each decoder | 1.8 to 33 million |
| Trees in use; superblocks | 718,000; 111,000 |
| Metadata blocks; journals, each with a repair | 8,300; 9,100 |
| A master's tables, 300 events in a case | 330,000 |
| The listener; the NBD server (two minutes); a running master | 17,700; 9,500; 469 |

## What went wrong with the fuzzers

- Panics were first counted for the whole process, because an event loop swallows those of its tasks. One
  target's panic then failed three others. They are now counted for each thread that runs cases.
- The NBD target checks that it gets data back, and at first it did not get enough. Its conversations were
  short, and a made-up witness had half of its attaching clients refused. It now sends more, and seldom a witness.
- The running master would have probed the made-up addresses of its members. It has a network that only listens.
- I nearly missed both loops. A run of the simulator said "0 failed" until my own time limit ended it, because two
  seeds were still spinning. And the test of trees had stepped over the very case, with a `break` where an item
  could not be removed. That is an assertion now.
