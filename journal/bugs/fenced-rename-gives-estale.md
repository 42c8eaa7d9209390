+++
status = "fixed"
+++

# A rename gave `ESTALE` as its node was fenced

## How it showed

A rename between two links of one file gave `ESTALE` as its node was fenced, though both names were there throughout. Tracing it showed something worse in the simulator:
a rename whose node was fenced between its two lookups returned 0, though another node had won the race for its name.

## The cause

A system call goes on through a fencing, but what the mount knew of its earlier requests ended with the incarnation. A second pass was then taken for a first, and told to start over again,
which the kernel passes on to the program. And a rename's second lookup was not checked against its first.

That check also took any error for a sign that the first name had changed, so a fencing in the middle of it refused a second pass.

## The fix

The records of second passes and of each thread's latest lookups go on to the next incarnation. Its names are then all in question, and a pass freezes its directories afresh.
A check that meets a fencing or runs out of time gives `EIO`.

## The test

`tests/bugs/wrong/fenced-rename-gives-estale.py`, and both tests in `crates/sim/tests/scripts/second_passes.rs`, which force the order. Without the fix they get `ESTALE` and a second winner.

## The cost

None.

## Attempts to break it

The script did not show the bug. But where another node kept changing the names themselves, two renames on the fenced node gave `ESTALE` in one run of 14 fencings, and none in 60 more fencings.
That was not traced. A fencing ends a freeze, so it fits [what is still open](rename-behind-fencing-gives-estale.md).

By reading, a thread that sleeps in `vfork` has its pass remembered for 25 s, but holds no directory for that long: a freeze ends after 3 s whatever becomes of the pass.
