+++
topic = "kernel"
+++

# Punching before the reply

**Conclusion.** A punch takes effect before its reply, and is refused with `EBUSY` if a mapping on its node is faulting on its pages. A store that slips past
that check and is wiped fails the file's next sync. This replaces [lending old pages](punching-beside-stores.md), and took 337 lines out of `mount`.

## The problem

After our reply the kernel wipes the range from its cache, and keeps no fault out meanwhile. The earlier design kept racing stores by reading the puncher's
stack, lending old pages and ordering their writebacks. It kept every store in steady races. But it [brought old bytes back](bugs/lent-page-brings-old-bytes-back.md)
within a few dozen punches, [showed old bytes after zeros](bugs/punch-edge-is-not-atomic.md), and did half of its work after the call had succeeded.

## Options

| Option | Result |
|---|---|
| Lend old pages | The two wrong answers above, and `EBUSY` anyway with over four threads |
| Refuse a punch over writable pages, and nothing more | 20 of 40 punches refused, and the bug still showed in one of three runs, since a first fault can come after the check |
| Hold the faulting threads with `ptrace` | Right in two runs of 2,000 punches, but a run with sixteen processes never ended |
| **Punch first, refuse a racer, and report one that slips through** | Of 1,076 punches raced at random moments, 530 were refused and 49 wiped a store. All 49 failed the next `fsync`, and no other `fsync` failed |
| Keep the pages in a second inode, by `FOPEN_PASSTHROUGH` | In a probe, a punch's reply then dropped no dirty page. It needs two connections in the supervisor and the simulator, and was not built |

The report rests on a fact: the kernel adds each dirty page that a wipe drops to the puncher's `cancelled_write_bytes`.

## The cost

A program that uses a page while it punches any part of it gets `EBUSY`, where it used to succeed with up to four threads. A punch of a file that has been faulted on waits 1 ms.

## The wrong guess

We took it that a store which races a punch must be kept. ext4 does not keep one on an edge: it wiped 6,027 of 12,067.

## Tests that changed

Seven scripts, one story, one real test and the simulator's judge now accept the refusals of punches and of ring writes. One story and one real case required a racing store
to be kept, and gave way to `punch-wipes-store-in-silence`. The audit's races set `EBUSY` aside only if a mapped access on the same node overlapped the call and its pages,
and the rest of the history must then be legal without the punch.

A second reader checked these changes.

| Test | Verdict |
|---|---|
| The simulator's judge | Too loose: it set aside every `EBUSY`. It now needs a load, a store or a `sendfile` on the same node during the punch. Asking for a fault on the same page failed 2 of 1,000 seeds of `sizes` and 10 of 273 of `growth`, which showed that [the refusal is wider than was said](bugs/punch-beside-faults-gives-ebusy.md#it-is-wider-than-was-first-said) |
| `lent-page-brings-old-bytes-back`, `punch-edge-is-not-atomic` | 98% of their punches were refused, and all could have been. Each keeps its race, and adds one in which some punches must succeed. Both still show their bugs in 0.1.0 |
| `punch-wipes-store-in-silence` | Exact for whole pages, and now fails if every punch is refused. The tests that it replaced also covered edges, where a racing store is no longer promised |
| The audit's `BusyPunch` | Strict. It does not excuse the wider refusal, and so may report it |
| `intact-ring-entry-gives-eagain`, and the real test of racing appends | As strict as the decision allows. The script now also checks the file's contents, and the refused case has a script of its own |
| `description-lock-is-misreported` | Split in two with nothing lost. The fixed half asks eight questions in place of one |

A third reader found that each of the second's own changes to these tests only adds a demand.
