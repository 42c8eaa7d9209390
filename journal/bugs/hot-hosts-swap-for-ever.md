+++
status = "fixed"
+++

# Moves between hot directories still gave `EIO` on a busy machine

## Who found it

The whole suite, on a busy machine. The test of [an earlier bug](hot-moves-give-eio.md) failed once, and then in 2 of 9 runs by itself.

## How it showed

Either the longest call took 2 to 9 s, or the farm collapsed in its first seconds and renames gave `EIO` after 25 s. A compiler on the same two cores brought it on. So did a store that answered 90 ms late in place of 40.

## The cause

Every taking of a host lock was logged, with its reason. At first the nodes disagree on whose host to ask, so several hosts want the same directory. Three things could keep that from settling.

- A host declined a move if the other directory's host lock took 0.7 s, which is two or three slow handovers. The sender then took both directories for itself. That lengthened the queue, so more moves were declined. A host declined even when it had lost its own directory, and the next host could have done the work.
- A host did not keep its own directory while it waited for the other. Two hosts each got the other's and lost their own, refused all their moves, and began again.
- A sender that has missed eight hosts takes over. But a move did not keep the lock that it had taken, so two senders took it from each other during their first read. One pair did so over 100 times each, until `EIO`.

## The fix

- A host keeps its own directory while it waits for one of a higher number, which is the order in which every caller takes host locks. So of two hosts that cross, one does its moves. One that has lost its own directory does not ask for the other.
- It waits 2.8 s for the host lock. The inode's lock, which is taken in no order, still gets 0.7 s. If it has lost its directory by then, it refuses, and the sender asks the next host.
- A sender that has taken over keeps the lock until it knows that no earlier host did the move. If it then cannot have both, the move is declined, and it takes both in order.

The test's load, with six or eight farms on four cores of a busy machine. A run counts as collapsed if it gave `EIO`, or made under 400 calls in 15 s.

| With the store 90 ms late | Collapsed |
|---|---|
| Only the longer wait | 2 of 6 |
| Only the sender that keeps the lock | 6 of 8 |
| Both, and the refusal | 1 of 14 |
| All, with the lower directory kept | 1 of 14, with 389 calls and no sender taking over |
| Only asking a host again for 8 s after it has declined | 0 of 6, but it leaves both endless loops, so it was not kept |

| The test's own 40 ms and 33 s, beside a compiler, old and new side by side | `EIO` | The longest call |
|---|---|---|
| Before | 2 of 12 | 25 s, and 19 s in a run that passed |
| After | 0 of 12 | 9.4 s |

Under a far heavier load the test [still failed in 3 of 12 runs](hot-moves-on-starved-machine.md).

The first guess was that refusals for 0.1 s still set it off. But all 411 takeovers by refused callers that were counted came after eight missed hosts.

## The test

[`hot-moves-give-eio`](../../tests/bugs/wrong/hot-moves-give-eio.py), unchanged. Without the fix it fails only now and then. No test shows this bug every time.

## The cost

If the other directory's host hangs, a move waits 2.8 s in place of 0.7 s before its sender takes over. For that long, the lower directory may not be able to change its host.
