+++
topic = "kernel"
+++

# Detaining a late fault

**Conclusion.** A thread whose fault comes too late to have [a punch](punching-before-the-reply.md) refused is stopped with `ptrace` until the kernel's wipe is over. Its store is then kept, where it used to be wiped and reported.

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
| Excuse such an alarm in the test | Less strict, so no |
| Look into the dropped page | Not built. We can take hold of a page only once it is filled, which races with the wipe |
| Lend the storer a processor | Not built. A puncher on another core still comes between the fault and the store |
| Fill the range with pages that we hold, before the reply | Not built. A range has any size, and the wipe's second pass has the same race |
| **Stop the storer until the wipe is over** | 13,350 punches aimed at the race wiped no store and raised no alarm. Before, 12,993 such punches wiped 1,074 and raised 16 false alarms |

This reverses [an earlier verdict](bugs/punch-beside-faults-gives-ebusy.md) against meddling with programs. That trial held every faulting thread, and one of its runs never ended, probably because killed threads stayed with their tracer.
Now a thread is held only where its store would most likely be wiped, and each tracer is a thread that just ends. The kernel then sees to signals, job control and the dead.

## The cost

The thread has waited 20 ms for its page already, and usually waits a millisecond or two more: 2.5 s at most, or for as long as the daemon is frozen. A debugger cannot attach meanwhile.
If the fill was only reading ahead and its thread has gone on to `epoll_wait`, that call gives `EINTR`, as after `SIGSTOP` and `SIGCONT`.

## What is left

A store is still wiped, and the next sync still fails, if a debugger has the thread, if over 256 are held, or if another thread's fault read the page.
We had overlooked the last: the first draft of `punch-mistreats-detained-threads` allowed no such wipe, and saw 6 in 1,717 punches, each reported. With `MADV_RANDOM` it saw none, so it uses that.
That script keeps the report under test, since `punch-wipes-store-in-silence`, which is unchanged, no longer reaches it.
