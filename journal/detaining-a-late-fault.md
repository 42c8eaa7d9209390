+++
topic = "kernel"
+++

# Detaining a late fault

**Conclusion.** Stopping a thread with `ptrace` until [a punch's](punching-before-the-reply.md) wipe is over keeps its store, and ends a false alarm. It was built (076cc7b3) and reverted, since we add no new way of reaching into other programs. [The false alarm stays open](bugs/punch-raises-false-alarm.md).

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
| **List the false alarm as an open bug** | Chosen. It loses nothing |
| Look into the dropped page | Not built. We can take hold of a page only once it is filled, which races with the wipe |
| Lend the storer a processor | Not built. A puncher on another core still comes between the fault and the store |
| Fill the range with pages that we hold, before the reply | Not built. A range has any size, and the wipe's second pass has the same race |
| Stop the storer until the wipe is over | 13,350 punches aimed at the race wiped no store and raised no alarm. Before, 12,993 such punches wiped 1,074 and raised 16 false alarms |

[An earlier trial](bugs/punch-beside-faults-gives-ebusy.md) held every faulting thread, and one of its runs never ended, probably because killed threads stayed with their tracer.
This one held a thread only where its store would most likely be wiped, and each tracer was a thread that just ended. The kernel then sees to signals, job control and the dead.

## What detaining costs

The thread has waited 20 ms for its page already, and usually waits a millisecond or two more: 2.5 s at most, or for as long as the daemon is frozen. A debugger cannot attach meanwhile.
If the fill was only reading ahead and its thread has gone on to `epoll_wait`, that call gives `EINTR`, as after `SIGSTOP` and `SIGCONT`.

## What it would leave

A store is still wiped, and the next sync still fails, if a debugger has the thread, if over 256 are held, or if another thread's fault read the page.
We had overlooked the last: the first draft of `punch-mistreats-detained-threads` allowed no such wipe, and saw 6 in 1,717 punches, each reported. With `MADV_RANDOM` it saw none.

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
