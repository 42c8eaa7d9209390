+++
topic = "kernel"
+++

# Telling readers of growth

**Conclusion.** A node that has a file open, [even just for writing](bugs/append-position-is-wrong.md), is a *watcher*, and nobody can see the file grow until every watcher has raised its
kernel's size. The master names the watchers when it grants the right to grow the file, so a file that nobody else has open costs nothing. A watcher
that has lost its lease *hides* the end of each file that it can read instead: its kernel gets a size of 2^62, so that every read comes to us.
The code is in `fs/src/data/watchers.rs`, `mount/src/cache/sizes/watches.rs`, and `supervisor/ends.rs`.

## The problem

The kernel decides `SIGBUS`, and the end of a `sendfile`, `splice`, `copy_file_range` or asynchronous read, by its own size, and sends no request.
That size can be raised, but not recalled. So what another node had added was missing until the next `stat`. It showed in 583 of 59,000 races.
A program that appended on one node and then looked on another missed the new bytes every time: 29,468 of 29,468 looks.

The bug existed because locks protect what can be taken back, and the size cannot be. No test failed on it, because both judges excused it.

## Options

Only the last was built. The others were reasoned about.

| Option | Against it |
|---|---|
| Hide the end whenever the inode's lock leaves | It needs no message at all. But `stat`, `SEEK_END` and appends read the size at moments that we cannot see, and each look at a hot file's end would end its deferral |
| A lock whose demote raises the size | A callback does not carry the size, and the watcher must have the lock again before the next growth. That is eight hops for each append |
| The master passes each size on | Four hops, and every append goes through a master |
| Tell every node, as for a new owner | Any dead node would stop all growth |
| **The master names the watchers, and the grower calls them** | Two hops. The grower must wait for a dead watcher by itself, until that has left the view |

## How it works

- **Who watches.** A watcher takes a shared `Watch` lock only when the inode's lock leaves it, as it does the `Open` lock. So textures cost nothing.
  On a hot file it tells the host instead, which is one call at its first open. A new host is given all the holders of the deferred lock, and asks each once.
- **An exclusive holder tells first, and then grows the file**, so a crash cannot come between. It tries the change first, and undoes it, so that
  it tells no size that a full volume would refuse.
- **A host committed first, and then told**, [until level 16](telling-readers-first.md), once for a group of appends. A watcher that heard sooner would take the host's answers for a shrink.
  Every answer that shows the size waits, or a third node could see the growth, and signal a program that then faults.
- **The grower's own kernel** takes a write's size in only when the writer next runs. So we raise it before the lock leaves, and before a direct read shows the bytes.
- **A watcher that only appends** is told [only by the last of a race](appenders-and-the-last-of-a-race.md).
- **An idle watcher** is told like any other. It [no longer hides the end](bugs/fionread-of-idle-reader.md).
- **A watcher that fails** holds growth up until it has been fenced, which took 4.9 s for a paused one. Its supervisor hides the ends just before the lease
  ends, or 125 ms after the daemon has died or has learnt that it is fenced. So `sendfile` waits or fails there, and does not report an old end.
- **A starved thread on a watcher** is lent a processor. The growth waits for it: [raising the size ahead of its reply](bugs/hidden-end-is-seen.md#an-old-size-for-50-ms-which-is-cured) gave an old size afterwards.
- **A watcher that has heard before the others** [shows the size only once they have](bugs/stat-shows-untold-growth.md).

## What it costs

Debug builds on 8 nodes, on a machine with a load of 60 to 100, so these are rough. Each figure is one run.

| | Before | After |
|---|---|---|
| `render` at 150 tasks/s: the daemons' processor time for each task, ms | 13.6, 13.5 | 13.1, 14.1 |
| The same: p99, ms | 65, 53 | 62, 304 |
| One appender and no reader, appends/s | 50,000, 47,000 | 50,000, 52,000 |
| One appender and `tail -f` on another node | 1,700, 1,600 | 1,300, 1,200 |
| Seven appenders and no reader | 7,600, 6,600 | 7,700, 6,900 |
| Seven appenders and an idle reader | 6,800, 5,900 | 6,500, 5,800 |
| Seven appenders and `tail -f` | 6,900, 7,400 | 6,200, 5,700 |

An idle reader cut one appender to about 1,300 a second, where it made 10,000 to 37,000 with the end hidden. That is the price of keeping an idle reader's size true.

The main job makes no more lock requests. It makes one more call to a host when a node first opens a frame, and when it opens the shared log to read it.
While that log is open, each group of appends waits for one round trip after its commit. A host that answers before its commit will have to keep that wait.

## Wrong guesses

- I expected the sizes that other nodes send to cover every append. But the kernel picks an append's offset first, so a size that comes after that
  is not counted on from. Six of 5,400 seeds of `sizes` failed until the appender's node raised the size itself.
- The seventh was older. A write that was answered during one of our own cuts raised the ledger's floor, though the cut could land after it. We then believed
  the kernel's size to be great enough, and did not raise it.
- One seed of `growth` in 3,000 gave `EIO`. A silent writer's size from before a truncate stayed in the ledger, so every reply was dropped, and a new mode could not get in.
  Lowering the size now finds out that such writes have landed.
- My first test of a starved caller starved it anywhere. It then met an older limit, a thread that keeps a page's lock for 5 s, which the model's daemon cannot relieve.
- I planned a round in which a shrink waited for other nodes' writers. But an append that starts *after* the shrink also extends the kernel's size too far,
  so it would not have ended [the zeros past the end](readers-of-a-growing-file.md#zeros-past-the-end).

## Locks counted from the end

A review found that `fcntl` is one more call that reads the kernel's size unasked. The kernel turns a range from `SEEK_END` into offsets, and does not tell us that it did.
An idle reader's lock on the last 100 bytes landed at 2^62 - 100, and another node then got a write lock on the same bytes.

Such a range is now [counted from the true size](bugs/lock-from-end-two-holders.md), whatever size the kernel has.

The same review paused a daemon for 3.5 s. Files that were open for reading and writing kept their hidden ends until the next `stat`, so an append 3 s later
was killed by `SIGXFSZ` under a limit of 1 TiB. The daemon now shows the end of each file that has a writer as soon as it has caught up.
`a_hidden_end_misplaces_no_lock_and_does_not_stay_in_a_writers_way` covers both changes.

## A starved reader

A review starved one reader of a log beside four busy threads, with twelve appenders on three other nodes, for 35 s. Each figure is one run, on a busy machine.

| | Appends by each | Longest wait |
|---|---|---|
| Nobody starved | about 950 | 0.11 s |
| Before readers were lent a processor | 7 | 15 s |
| With loans | 350 | 0.95 s |
| With loans, and one watch for each thread | 290 | 0.56 s |

A loan comes only after 20 ms, so that much is still added to each growth. A daemon that may not lend [now opens files past the page cache](bugs/starved-reader-fails-appends.md).

Each such wait also kept one of the threads that we have for blocking calls. One starved thread with 2,000 growing files open took them all, and stalled other users'
calls on unrelated files. Loans only hid that. Now a growth takes one look at its readers, and all that must wait for a thread share one watch of it, which pauses on a timer.

| Longest `stat` of an unrelated file | A wait for each file | One watch for each thread |
|---|---|---|
| With loans | 1.6 s | 1.6 s |
| Without `CAP_SYS_NICE` | 21 s, and `EIO` | 0.5 s |

No test of the suite covers this, since it took 2,000 threads to show.

## What is left

Each of these needs a fault, or a thread that no loan of a processor reaches. The README lists them.

- A host that dies between its commit and its telling leaves its last, unconfirmed appends missing on watchers until [they have asked](bugs/crashed-host-leaves-old-end.md).
- The supervisor cannot wait for threads. So a `stat` or `SEEK_END` that stands still in the kernel for over 125 ms, just as the lease ends, can show 2^62.
  An append that starts then is placed rightly, but the kernel judges it by that size against `RLIMIT_FSIZE`.
  The same holds for any append that starts before the daemon is back and has shown the end again.

`FIONREAD` goes by the kernel's size too, and [counts from the last true size](bugs/dead-mount-gives-false-fionread.md) while an end is hidden. `statx` with `AT_STATX_DONT_SYNC` shows the kernel's size as it is, which may be old or hidden. That flag asks for no more.
