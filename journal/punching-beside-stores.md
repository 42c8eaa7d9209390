+++
topic = "kernel"
+++

# Punching beside stores

**This design was replaced by [punching before the reply](punching-before-the-reply.md).**

**Conclusion.** Where a file may be mapped for writing, a punch or a zeroing takes effect only after the kernel has wiped the range from
its cache. Faults in the range wait until then. If the wipe itself waits for such a fault, the fault is *lent* the page with its old
contents, so whatever it stores comes before the punch. `cache::punches` has the rules, and `session::punches` follows one call.

## The problem

After our reply, the kernel drops the range's pages, dirty or not, and zeroes its part of the pages at the edges. A local file system keeps
faults out meanwhile. FUSE does not. A thread that loaded a zero and then stored lost its store in three rounds of four.

We cannot simply leave the fault unanswered, since it keeps its page locked, and the wipe waits for that lock. No test saw it because the
one that tried had been taken out with a failed cure, and the simulator's programs seldom touch the eight bytes that they punch.

## Options

| Option | Against it |
|---|---|
| Refuse to punch a file that has had writable pages | Programs that map and punch in one thread work, and would stop. A first fault during the call would still be unsafe. |
| Fail the fault that the wipe waits for | The faulting thread locks the page again before the wipe wakes, so it uses up its retries and gets `SIGBUS`. |
| Give it zeros, and keep a reference to the page so as to save its stores | A reference can be taken only after the page is filled, which races with the wipe. An edge is zeroed in place. |
| Punch first, and keep a copy of the old bytes | The range can be of any size. |
| **Punch after the wipe, and lend old pages** | The second half comes after the call has succeeded, so it [must not fail](bugs/punch-undone-by-outage.md). |

Only the last was built. All that commonly fails is done before the reply: the lock, the times, the size, and a zeroing's allocation.
Calls that take the file's lock wait for the second half anyway, and `stat` and the syncs are made to.

## Knowing that the wipe waits

No request shows that, so we read the caller's stack in `/proc`, but only while a fault in the range is waiting. It shows whether the wipe
is at one of the range's two ends or in its sweep of the whole pages. It does not show which page.

- **In the sweep**, Linux 7.3 starts over until it finds no page, so every waiting page can be lent. Older kernels, by their source, also stop
  at the last page. There, one page is lent at a time and recalled at once, which is harmless if the wipe was waiting for another.
  That path has run only in the simulator.
- **At an end**, a first page that is an edge may have been zeroed already. It is lent if its read came before our reply, if the wipe has
  slept through a loan of the last page, or if it has slept for 50 ms with no request about the last page.
- **A dirty page that was lent** is judged in the same way, and goes to the file before or after the punch.

## Figures

Threads spin on a word until it is zero, storing beside it, and then store to it. Two nodes, 2 or 3 s a case, on a machine with a load of 50 to 100.

| Range, and threads | Stores lost before | Now | Mean time of the call, before and now |
|---|---|---|---|
| Within a page, 1 | 95 of 129 | 0 of 94 | 10 and 10 ms |
| 64 pages, 1 | 99 of 133 | 0 of 76 | 12 and 14 ms |
| Two edges, 4 | 236 of 372 | 0 of 136 | 20 and 44 ms |
| Past the end of the file, 3 | 196 of 294 | 0 of 45 | 17 and 118 ms |
| 64 pages, 4 | 225 of 332 | 0 of 28 | 21 and 321 ms, and 857 at worst |
| 64 pages, 8 | not run | The wipe never ended | So a punch is now refused if more than four threads are faulting on it |

## The zeroing that waited 25 s

The races found a zeroing that took 25 s beside stores and another node's shrink. Seed 3358514272 repeated it in 3 races of 100. A trace showed
a fault lowering the kernel's size thousands of times a second. The kernel drops every such reply while a `fallocate` that may extend the file is
under way, and that call was waiting for the fault's page. A page of the range is now handed out without that step, and recalled after the wipe.
The seed then passed 300 races, of which the longest call took 0.1 s.

## A caller that is starved

Other nodes cannot wait for ever, so after 2.5 s the punch takes effect and the lock goes. The range stays closed on this node until the
wipe is over. So no later write can be zeroed, but a fault that the late wipe waits for fails. A truncate's caller showed a related fault in
the simulator: until it has run, writeback stays suspended, so a page that was dirtied meanwhile got the node fenced. Writable fills now wait for it.

## Wrong guesses

- I took the wipe to stop at an end only if that is an edge. It locks the first and last pages in any case, and the first trial hung.
- I took the sweep to stop at the last page, as the source that I could read says, and left an empty page there. On 7.3 three threads kept it
  going for good. Lending one page at a time can never end such a sweep, since the last thread is back before the next has gone.
- I took the kernel's lock to prove that a wipe is over. The next call to have it can be waiting for a page that we hold back, so the caller is
  watched too. At first that mistook its next `fallocate` for the wipe, and 5 races of 196 waited 2.5 s and then failed a sync.
- At first a fault on the first edge was refused whenever the last edge had been asked for. That gave `SIGBUS` 5 times in 38 rounds.

## What is left

- **A range that starts or ends within a page is not zeroed at one instant.** An edge that was lent shows its zeros as soon as the wipe has passed.
  A thread can see them, and then store to another page of the range that is lent later. That store counts as coming before the punch.
- **A wipe that takes 2.5 s fails the faults that it waits for**, whether its caller is starved or more threads have begun to fault. If an edge is
  dirty then, we cannot tell whether its stores came after the wipe, and the next sync gives `EIO`.
- **The caller must be visible in `/proc`**, with its stack, if the file is open for reading and writing on that node. Otherwise it gets `EOPNOTSUPP`.
- **Two steps are still inference**, by reading. A thread that is held up for 50 ms between locking the last page and asking for it can have
  an old first edge lent. Before 7.3, a wipe that only waits for a page that some other thread has locked for a moment can leave a lent page behind.
