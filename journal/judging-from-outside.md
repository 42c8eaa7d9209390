+++
topic = "proof"
+++

# Judging the promises from outside

The audit has to say, from nothing but calls and replies, whether a read was stale. That is hard under
faults, because a crashed node may lose unsynced writes, and a lost write looks like a stale read.

## Options

- **A general linearizability checker.** Reasoned about, not tried. Its search is exponential in the
  number of concurrent calls, a run has hundreds of thousands, and "may be lost unless synced or seen"
  would need a model of its own.
- **Check answers inside the clients**, as the render benchmark does. A client cannot know what had
  returned on other nodes when its read began, or what a later crash would excuse.
- **Give every object one writer.** Its writes then form a sequence, and a read is right if it lies
  between a floor and a ceiling. That is one pass over the record, and a violation is two or three calls
  that a person can read. Contents, sizes, times, attributes and names all fit this one judge. Counters
  and logs have many writers, but carry their own order. This was chosen.

Two rules keep the check sharp where loss is allowed. A write that one read missed must never show up
later, which tells a stale cache or a late write from an honest loss. And an outage excuses a loss only
on a node that the store's trace shows was fenced. The first version excused every node, and so checked
only about 500 file locks in a run of 21 overlapping faults.

Before the file system could be mounted, the audit ran against four links to one ext4 directory:
188,410 calls, and no violation but the missing traces.

## Where the audit itself was wrong

- It took the store's refusal of an empty disk for silence, because that line has no log level.
- It timed a tile's store, up to 29 page faults, as one call. Each fault is now timed by itself.
- It used libfaketime, which shares a semaphore with a process's parent. Supervisors failed to start
  once `up` had exited. Thirty lines of C replaced it.

## What the first runs found

The causes are in `bugs-found-by-the-audit.md`, and what it missed is in `planting-bugs-for-the-audit.md`.

All on one machine of 32 cores that was shared with other work, at load averages of 30 to 270.

| Scenario | Commit | Finding |
|---|---|---|
| `kills`, `cuts`, bounce | 2da34e8 | On 4 nodes, calls waited up to 14.6 s, and 5.3 s with no fault at all |
| `memory` | 2da34e8 | Supervisors started thousands of threads, until the machine had no pids left. Daemons grew to 190 MiB on a budget of 64, and two were killed |
| `exhaustion` | 2da34e8 | On a full volume, opening a frame waited 46.8 s |
| `outages` | 2da34e8 | With every master away, `stat` and `open` waited the whole 38.7 s |
| `outages` | 70828c6 | A `flock` whose file was closed while the store was away was never freed. Every node then hung on it |
| `memory` | 70828c6 | Daemons reached 65 to 70 MiB on a budget of 64 |
| `hot-directory`, bounce | 70828c6 | The slowest of 96 nodes made 12 files, against a mean of 102 |
| `exhaustion`, bounce | dacab82 | On a full volume each mapped page took up to a second to fail, and a healthy node was fenced |
| `clocks`, bounce | dacab82 | The slow state on 4 nodes again: an `open` waited 13.1 s |

`lock-races` passed at its first attempt (53f3804): 30 minutes at 26,632 requests a second, 97.8 million
records, no conflict and no failure. Its longest wait, 9.86 s, was only just inside the limit.
