+++
topic = "kernel"
+++

# Stores that come before a punch

**Conclusion.** If a thread was detained before anybody could see a punch, whatever it stores comes before the punch, and wiping that is no loss. Any other dirty page that a wipe drops still fails the next sync.

## The problem

A system call that writes to a mapping goes on though its thread is [detained](detaining-a-late-fault.md). The wipe drops its page, and [`msync` gave `EIO`](bugs/races-fail-msync.md).
The punch cannot be refused then, since the fault comes after the file has changed, and often after the reply.

## The rule

The kernel counts the bytes that each thread makes dirty, in `write_bytes`. A wipe has lost nothing if it dropped no more than those threads have made dirty since, and nobody else maps the range.
The threads' counts are read only when they are detained, and the second search is made only if the wipe did drop a dirty page.

| How a punch can be seen before its wipe | Why the mappers are detained by then |
|---|---|
| Zeros, through a fill | The fill waits for the search |
| A direct read, `SEEK_HOLE`, or another node | They wait for the file's lock. Once a late wipe has given that up, the rule excuses nothing |
| The new size of a zeroing that extends | It detains them before it begins, if the range has been faulted on. Otherwise the rule excuses nothing |

The times and the count of blocks in a `stat` are not taken as a sight of the punch. By reading, ext4 too sets the times before it keeps faults out.

## Options

| Option | Result |
|---|---|
| Ignore the puncher's count once all mappers are detained | Not built. A process that maps the range after the search would lose its store in silence |
| Excuse the threads that a fill has detained, in every case (f73a9cc2) | All four seeds passed, 40 races each. But a read that began after `fstat` had shown a zeroing's size was wiped in silence: 7 wrong answers in 590 zeroings |
| Detain before every punch of a file that has been faulted on | Not built. Each would search all processes, and [interrupt timed waits](bugs/punch-interrupts-timed-wait.md) |
| Fail the fill | Not built. The read would get `EFAULT`, and an instruction `SIGBUS` |
| **Excuse only threads that were detained before the punch could be seen** | No wrong answer in 659 punches and 612 zeroings. Six seeds passed, 100 races each |

The wrong guess was that only zeros show a punch. The audit's seeds passed with it, and only a test that looks at the size told the two apart.

## The cost

A zeroing that extends a file over pages that have been faulted on now searches for mappers, and stops them until it is over. A fault during the search gets it refused:
546 of 612 zeroings that the test raced gave `EBUSY`, against 204 of 585 before. A program that grows its file into pages that it has never used pays nothing.

## What it leaves

A call's store can still be wiped, and the next sync then fails, if it races a zeroing that extends the file, and its page was past the end or the range had never been faulted on. Such a store may have followed the zeroing.
The same goes for [a mapper that cannot be detained, and a wipe that takes over 2.5 s](bugs/punch-beside-faults-gives-ebusy.md).

The rule could also excuse the store of a process that neither search finds. So it holds [only where the search is exact](bugs/unseen-mapper-loses-store-to-punch.md).
