+++
status = "fixed"
+++

# A call waited for one writeback after another

## How it showed

The disk's flushes stalled for over 30 s, and a node had changed enough to fill its next commit. A store, `fsync`, `msync`, direct read, punch, truncate or close of a file that had dirty mapped pages
then waited until the outage ended. It also made [`punch-holds-up-writeback`](punch-holds-up-writeback.md) fail now and then, with stores of 34 s.

## The cause

Each writeback had 25 s of its own, and then [lost its stores](stores-lost-while-masters-away.md). The kernel sends a page's next writeback only when the last has ended, and a recall writes pages one at a time.
A call waits for them in the kernel, where the daemon cannot fail it.

## The fix

A writeback that is held up for 100 ms is answered, and goes on in the daemon's *backlog* for as long as it takes (`cache::backlog`, `session::write_back`). Its file's next writebacks are answered at once.
Whatever relied on the kernel's wait now waits for the backlog, within its own deadline: a fill, a direct read, a sync, the close of a handle that can map, and a change of the modification time.
So does every recall, and with it a write, a truncate, a punch and a demote. A release waits without a limit, so that the file is not freed meanwhile.

The backlog may hold a sixteenth of the node's memory budget. Beyond that, writebacks are not answered for up to 3 s, so that the kernel slows the programs down.
If it still does not move, all writable pages are recalled into it, and faults on mappable files wait for room. So it can grow by the kernel's own limit on dirty pages, and no further.

## The test

`no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` and `stores_outlast_an_outage_and_no_call_waits_for_their_writebacks_in_turn` in the simulator's scripts, `tests/bugs/stuck/writebacks-wait-in-turn.py`, and the unit tests of `cache::backlog`.

## The cost

All by reading. In an outage a node may use another eighth of its memory budget. A sync or a close that runs out of time gives `EIO` although nothing is lost.
Once the backlog has overflowed, a fault on any mappable file of that node waits, and raises `SIGBUS` if the outage outlasts it.
After an `munmap` whose writeback was slow, `stat` on that node can show the old modification time until the pages have landed.

## Attempts to break it

- The script showed the bug in 2 of 2 runs before the fix, and in none of 16 after it, eight at a time on four cores.
- Fifteen files had two writebacks of each page in the backlog while flushes stalled. Each then met one call: a write, an append, a punch, a truncate, `O_TRUNC`, a read, a new mapping, a read after the last close,
  another node's read or write, `msync`, `fsync` through another handle, `syncfs`, `close` or `utimes`. Every call waited for the stall to end, and both nodes then read the right bytes.
- A program stored 400 MiB during a stall. It was stopped after 27 MiB, and nothing was lost.
- A node was fenced with a backlog, and another node wrote to one of its pages. The newer bytes stayed, and the first node's `fsync` gave `EIO`.
- A writeback could still [lose its stores to a lock that is refused at once](stores-lost-while-masters-away.md#the-fix), which is fixed.
- With the backlog and its retries switched off, that script of the simulator fails, and so does `stores_to_a_hole_outlast_a_group_lock_that_is_refused_at_once`.
  `stores_outlast_an_outage_and_no_call_waits_for_their_writebacks_in_turn` passed, since its fillers ran out of space before the commit was full. They now overwrite.
  Without the backlog its sync outlasts 30 s, and without the retries its stores are lost.
