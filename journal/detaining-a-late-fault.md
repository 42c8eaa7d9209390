+++
topic = "kernel"
+++

# Detaining a late fault

**Conclusion.** If [a punch's](punching-before-the-reply.md) wipe waits for a fill, every thread that maps the range writable is stopped with `ptrace` until the wipe is over. That keeps their stores, on edges too, and ends a false alarm.

## The problem

`punch-wipes-store-in-silence` failed about one crowded run in ten. It counts silent wipes and false alarms alike. A copy that told them apart ran 19,029 punches, several clusters at once on four cores.
1,394 stores were wiped, and each failed its `fsync`. All 17 wrong answers were false alarms. So nothing was lost in silence.

The kernel's tracepoints (`page_fault_user`, `writeback_dirty_folio`, `mm_filemap_delete_from_page_cache`, `sched_switch`) showed the same steps in each of the four that we read through:

| µs | Who | What |
|---|---|---|
| 0 | The storer | Faults on its store. The wipe has slept on this page's lock, and is still waking |
| 8 | The storer | The fault marks the page dirty, and unlocks it |
| 80 | The storer | Loses its processor on the way out of the kernel. The store has not run |
| 82 | The puncher | Drops a dirty page that holds only zeros, and its count rises |
| 158 | The storer | Faults again at the same instruction, and this store is kept |

No count can tell that from a wiped store.

## Options

| Option | Result |
|---|---|
| List the false alarm as an open bug | Release 0.5.0 did, to stay out of other programs. Stores to edges were lost in silence |
| Look into the dropped page | Not built. We can take hold of a page only once it is filled, which races with the wipe |
| Lend the storer a processor | Not built. A puncher on another core still comes between the fault and the store |
| Fill the range with pages that we hold, before the reply | Not built. A range has any size, and the wipe's second pass has the same race |
| Stop the faulting thread until the wipe is over (076cc7b3) | 13,350 punches aimed at the race wiped no store and raised no alarm. Before, 12,993 such punches wiped 1,074 and raised 16 false alarms. But 1,717 punches wiped 6 stores to pages that another thread had fetched |
| **Stop every mapper of the range, and the puncher** | With two storers on each page, 2,000 punches wiped nothing. Release 0.5.0 wiped 136 stores in 842 |

[An earlier trial](bugs/punch-beside-faults-gives-ebusy.md) held every faulting thread, and one of its runs never ended, probably because killed threads stayed with their tracer.
Now threads are held only when a fill cannot wait for the wipe, and each tracer is a thread that just ends. The kernel then sees to signals, job control and the dead.

## What detaining costs

The fill has waited 20 ms already. The daemon then reads every process's mappings, twice if it finds a mapper. The threads stand still until the wipe is over: 2.5 s at most, or for as long as the daemon is frozen.
A debugger cannot attach meanwhile, and [some calls are interrupted](bugs/punch-interrupts-timed-wait.md).

## What it leaves

A store can still be wiped, and the next sync then fails, if a debugger has a mapper, if over 1,024 threads are held, or if the search takes over a second.

A system call that a mapper had begun goes on, and can store to an edge. That call overlaps the punch, so its store counts as the earlier of the two. [Whole pages now follow a like rule](stores-before-a-punch.md).
By reading, a mapping through an overlay is found only if its own thread asks for the page, and one that becomes writable after the search is not found. Their stores to whole pages are reported, and those to edges are not.

## A search for a cure that reaches into no program

None was found. Only the first of these was run.

| Design | Against it |
|---|---|
| Take hold of the page before it is filled, by a RETRIEVE notification | Linux 7.3 gave 0 bytes of a page whose read was unanswered, and 4,096 afterwards |
| Fail each fill that the wipe waits for | No store could be wiped, but the program gets `SIGBUS` |
| Refuse every punch of a file that may be mapped writable | Exact, but no punch through `O_RDWR` would work |
| Catch or recall the page from a real-time thread | The wipe is ahead of it in the page's queue, so this only narrows the race |
| Wait for a quiet time before the reply | It moves the race to where the test does not aim, and leaves it as wide |
| Keep mapped pages in a second inode, by `FOPEN_PASSTHROUGH` | It seems exact, and changes how every mapping is served |

One more design does reach into a program, and was only reasoned: fail the request after the punch, so that the kernel wipes nothing, and have a tracer turn the call's result into 0.
That would end the refusals too. But it sends no `inotify` event, and rings, kernel threads and traced programs would still need all of the above.
