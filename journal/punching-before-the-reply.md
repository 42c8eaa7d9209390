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
