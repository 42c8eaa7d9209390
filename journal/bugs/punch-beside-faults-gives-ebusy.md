+++
status = "open"
class = "false-errors"
issue = "**A punch gives `EBUSY` while a mapping on its node is faulting on or near the range,** or a `sendfile`, `copy_file_range` or `posix_fadvise` is fetching it through an `O_RDWR` descriptor. Under a debugger, or in a `read` into a mapping during a zeroing that extends the file, a store that comes too late for that can be wiped, and the next sync then fails. Before Linux 6.6, or if another FUSE mount passes the file through, a store that races the punch can fail that sync though it is kept. A punch or shrink that takes over 2.5 s can fail a fault or a read. Do not punch pages that are in use."
races = ["punch-beside-faults-gives-ebusy", "punch-beside-read-ahead-gives-ebusy"]
+++

# A punch gives `EBUSY` or `EOPNOTSUPP`, and a slow punch or shrink fails a fault or the next sync

## How it shows

A punch gives `EBUSY` or `EOPNOTSUPP`, and a slow punch or shrink fails a fault or the next sync, while threads of its node fault on the range. Do not punch pages that are in use.

## The cause

FUSE keeps faults out of a punch or a shrink only for DAX files. The daemon orders them itself, and gives up on more than four threads, on a caller without a visible stack, and after 2.5 s.

The background is in [Punching beside stores](../punching-beside-stores.md).

## What was tried

Two trial builds, of which neither was kept.

- **No limit on the number of threads.** The script passed twice. In the run that counted, its sixteen processes all lived, and 15 punches took 8 s. That is too few to show that no wipe takes 2.5 s, which would kill
  the faulting programs with `SIGBUS`. [Earlier trials](../punching-beside-stores.md#figures) had wipes that never ended, and a refusal does less harm.
- **[Holding the faulting threads](lent-page-brings-old-bytes-back.md#what-was-tried) as well.** The script passed, but a variant that waits for its processes never ended.

## The verdict

The refusal [is now the rule](../punching-before-the-reply.md), for any number of threads, and `EOPNOTSUPP` has gone. Mappers [are held with `ptrace`](../detaining-a-late-fault.md) only for a fill that comes too late for the refusal.
GFS2 is right here, by reading, because it can keep faults out. FUSE does that only for DAX.

## It is wider than was first said

A second reader found that any fill of one of the punch's pages counts, if it comes through a handle that could be mapped writable. The request does not say what it is for.
Beside two processes that kept sending the page, 130 of 133 punches were refused, and 214 of 221 beside `POSIX_FADV_WILLNEED`. Reading around a fault on another page does it too, if it asks for that page alone.
0.1.0 refused none of these. Plain reads, read-only descriptors and other nodes cause no refusal.

The source of a `copy_file_range` counts too. `audit races` does not excuse that, and [has met it](../soak-runs.md#at-48a6c50f).

Failing the fill, as is done when it is for several pages, would kill a program whose fault had no reading around it.

`audit races` does not excuse the `EIO` that reports a wiped store, so it failed about one in 70 of the races that have a zeroing, before mappers were held.

## The tests

[`punch-beside-faults-gives-ebusy`](../../tests/bugs/wrong/punch-beside-faults-gives-ebusy.py) and [`punch-beside-read-ahead-gives-ebusy`](../../tests/bugs/wrong/punch-beside-read-ahead-gives-ebusy.py) are expected to fail.
