+++
status = "open"
class = "false-errors"
issue = "**A healthy node's rename, create or `stat` gives `ESTALE`** if it has lost a race, is held up for over 3 s in the middle of its second try, and loses again. Try again."
races = ["rename-behind-fencing-gives-estale"]
+++

# A healthy node's rename, create or `stat` gives `ESTALE`

## How it shows

A healthy node's rename, create or `stat` gives `ESTALE` if it has lost a race, is held up for over 3 s in the middle of its second try, and loses again. Try again.

## The cause

The kernel starts a call over only once. A second pass freezes its directories for at most 3 s, so that one starved program cannot stop the farm, and it can lose after that.

The background is in [A second pass that cannot lose](../a-second-pass-that-cannot-lose.md).

## What was tried

Two ways to lose are cured. Both needed only a wait of 3 s, as for another node's fencing, and no second change of the names themselves.

- The mount forgot a second pass whose thread had sent nothing for 3 s, as when it queues in the kernel behind a call that waits for a fencing. It then took the pass for a first, and refused it again.
  A pass is now remembered for as long as its thread is starved or queued, up to the call's deadline. That costs one look at `/proc` each second for such a thread.
  `a_second_pass_is_known_for_one_however_late_it_comes` in the simulator's scripts gets `ESTALE` without this.
- By reading, a freeze could run out while a lookup was checking the rename's other name. The lookup now freezes again and looks again.

What is left is a first name that really changes once the freeze has run out. The kernel has that name already, and allows no third pass: `retry_estale` is false once `LOOKUP_REVAL` is set.
A longer freeze would let any user [hold up a directory](starved-second-pass-holds-directory.md) for longer, and past 5 s would get the node fenced. For a starved thread whose daemon cannot lend it a processor, no fix is left to try.
A fencing of its own node also ends a freeze, and [a fenced node has given `ESTALE`](fenced-rename-gives-estale.md) in such a race.

## The verdict

The kernel starts a call over once, and there is no third pass. The error is clear, and the call has changed nothing.

## The test

[`rename-behind-fencing-gives-estale`](../../tests/bugs/wrong/rename-behind-fencing-gives-estale.py) is expected to fail, though it may pass by chance. It starves second passes on a node whose daemons [may lend no processor](../refusing-an-unfit-machine.md#the-tests).

## Attempts to break it

A second reader found in the kernel's source that `do_renameat2` starts over only while `LOOKUP_REVAL` is clear, and then sets it. So there is no third pass.
