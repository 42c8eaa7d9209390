+++
topic = "speed"
+++

# Bounce against defer

`bounce` is the yardstick for `defer`, and every inode goes through it before it turns hot. At
`fb7f12c` it failed two of the audit's scenarios, both on directories. So it was mended first, and
then the two were compared.

All figures are from one 32-core machine that was **shared with builds and other clusters, at loads
of 27 to 130**. Runs were 2 to 4 s, with four processes a node. The same run could differ by a factor
of two, so only larger differences mean much. Times are in ms. *Share* is the slowest node's work
over the mean.

## Why it was slow

The failed runs' traces of lock modes showed the first three causes.

1. **A wrong clock made a busy directory look quiet.** In `clocks`, handoffs of one directory took
   either tens of ms or 1.5 s, which is a name's longest timeout. Names got it if the directory's time
   of change was 10 s old, and that compares two nodes' wall clocks. Now a node remembers, on its own
   monotonic clock, which directories were taken from it.
2. **The least timeout costs 21 ms.** In `hot-directory`, the median EX tenure was 27 ms, and a
   demote with no names to wait for took 3. A name that is given for any time at all must be waited
   out with the kernel's rounding, because the node's next create already holds the directory. Now names get
   no timeout while the lock is called back, or for 100 ms after a lost directory comes back.
3. **A tenure could end after one FUSE request.** A create is three: attributes, lookup, create. Some
   nodes got SH for 1.6 ms, used it once, and waited a round of all the others, three times for each
   file. Their demotes were free, so they never earned a hold, while nodes that had once written kept theirs. Now:
   - a node that keeps writing asks for EX at its lookup;
   - the hold starts after the first, cold, use;
   - the cost of a handoff is averaged, so one idle tenure does not wipe it out;
   - a node that waited 8 ms or more lingers even if its demotes are free.

   All four apply only to an inode's lock that the node gave away in the last second.
4. **A directory's maker counted as undisturbed since the `mkdir`**, even once others were reading it.
   This one hurts `defer`: turning hot recalls every node's names, the creator's too. On 2 nodes
   `render` had a p99 of 1,083, 1,591 and 1,149. Now any demote restarts the count, and a directory that
   was lost lately earns an eighth of it, not half: 618, 695 and 517.

The first three were mended together in `0868266`, and not measured apart. The fourth is `4feaf87`.
Tests: `lock/tests/protocol/rounds.rs` and `sim/tests/scripts/contention.rs`. All eight fail with the
changes switched off. The rule that a called-back directory gives no names has no test of its own.

**A wrong guess:** that `lock_more`, by holding one directory while it queues for another, made the
long holds. It is unchanged, and they are gone. **A wrong step:** starting the hold after a first use of
any length let a caller who had held the lock for a second open it again. `page_lock_inversion` caught
that, and the allowance is now 20 ms.

| `bounce`, seed 1 | Before | After |
|---|---|---|
| `clocks`: longest wait without a fault | 1,560 | 170 |
| `clocks`: longest wait in a fault | 13,060, failed | 2,120 (a killed daemon), passed |
| `clocks`: listings done | 44 | 427 |
| `hot-directory`, 96 nodes: files of the slowest node, and the mean | 12 and 102, failed | 184 and 248, passed |
| `hot-directory`: longest wait | 16,400 | 6,450 |

The "before" audits ran at other times, `hot-directory` at a load of about 270 against 80. The next
table's runs alternated between `fb7f12c` and `0868266` with the fourth change, on 8 nodes.

| | Before: per second | p99 | Share | After: per second | p99 | Share |
|---|---|---|---|---|---|---|
| `bounce`, hotdir | 586, 268 | 1,688, 1,294 | 0.03, 0.11 | 1,102, 1,019 | 159, 270 | 0.89, 0.61 |
| `bounce`, render | 56, 48 | 1,184, 1,372 | 0.71, 0.66 | 207, 205 | 342, 363 | 0.88, 0.90 |
| `bounce`, append | 4,428, 3,149 | 184, 179 | 0.78, 0.78 | 4,948, 3,580 | 168, 168 | 0.84, 0.79 |
| `defer`, hotdir | 1,188, 2,629 | 53, 22 | 0.95, 0.94 | 2,177, 2,594 | 43, 20 | 0.94, 0.94 |
| `defer`, counter | 1,699, 1,662 | 96, 105 | 0.86, 0.75 | 1,550, 1,666 | 125, 118 | 0.89, 0.82 |

## The comparison

One run each, of the same "after" build. All were checked, with no errors, hangs or wrong answers.

| Workload | Nodes | `bounce`: per second | p99 | Share | `defer`: per second | p99 | Share |
|---|---|---|---|---|---|---|---|
| hotdir | 2 | 1,077 | 52 | 0.98 | 727 | 29 | 0.82 |
| | 4 | 925 | 163 | 0.77 | 1,425 | 25 | 0.91 |
| | 8 | 1,164 | 255 | 0.71 | 1,848 | 33 | 0.96 |
| | 32 | 889 | 618 | 0.47 | 3,972 | 67 | 0.98 |
| | 96 | 1,072 | 1,688 | 0.18 | 8,319 | 141 | 0.87 |
| append | 2 | 5,410 | 34 | 0.94 | 884 | 29 | 0.91 |
| | 4 | 3,464 | 105 | 0.71 | 1,890 | 50 | 0.92 |
| | 8 | 3,562 | 226 | 0.69 | 2,680 | 53 | 0.94 |
| | 32 | 4,370 | 655 | 0.48 | 6,703 | 58 | 0.95 |
| | 96 | 8,131 | 991 | 0.12 | 11,353 | 163 | 0.60 |
| render | 2 | 127 | 226 | 0.86 | 128 | 517 | 0.84 |
| | 4 | 211 | 189 | 0.92 | 181 | 385 | 0.84 |
| | 8 | 206 | 374 | 0.88 | 162 | 582 | 0.82 |
| | 32 | 197 | 1,900 | 0.43 | 456 | 1,739 | 0.44 |
| | 96 | 161 | 5,671 | 0.00 | 797 | 1,456 | 0.72 |

At a load of 30, `defer` did 254 and 318 render tasks a second on 8 nodes. At 96 nodes a round of
`bounce` takes about 2 s, so a run of 4 s gives some nodes one turn and others three; the audit's 40 s
are the fairer test of share.

`bounce` does about one node's work however many there are, and its waits grow with their number.
`defer` makes each call wait for a commit, so it starts lower and grows with the nodes.

## Where the switch should be

- **By throughput:** at 3 or 4 writing nodes for creates, and between 8 and 32 for appends and render.
- **By p99:** at 2 for creates and appends. For render it is between 8 and 32, but in runs this short
  `defer`'s p99 includes the stalls of turning hot.

**The heat rule** turns a lock hot at its second handoff within 2 s, if a writer asks. That suits the farm:
at 96 nodes `defer` wins on every count, and each round of bouncing before the switch would cost up
to 2 s. It is too eager for small groups, because it counts handoffs and not nodes. Two nodes that share a log
get a sixth of the appends that `bounce` gives them. And a maker, one reader, and one more write are
already enough to turn a directory hot.

The rule was left as it is. The next one to try is "hot when four or more different nodes have asked
within the window", which a crowd meets as fast as the present one. The host's rule for cooling
would have to count nodes too. Neither was measured.

## Still slow

A directory that many nodes have read for a while, and that one then writes, can stall for the timeout of
its cached names: up to 1.5 s, once. That needs a node that must give up the lock while its own call
waits in the directory, as the writer itself must when the directory turns hot. Answering that call
with `ESTALE` would make the kernel let go and start over. It was not tried: the kernel starts over only
once, and lookups already rely on that one chance ([recalling-names.md](recalling-names.md)).
