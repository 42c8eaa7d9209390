+++
status = "fixed"
+++

# An unmount left a few blocks waiting to be freed

## How it showed

In the simulator, a full volume was emptied and unmounted at once. `fsck` found it clean, but with 5 blocks still waiting to be freed. Nothing was lost: the next node to mount frees them.

## The cause

An unmount made exactly two rounds of the reaper. But clearing a long list of pending frees shrinks the slot's own tree, whose blocks then become pending frees themselves.

## The fix

The rounds go on until one frees nothing, within the same 5 s as before.

## The test

`a_punch_that_was_accepted_takes_effect_when_others_have_used_up_the_reserve` in `crates/sim/tests/scripts/punches.rs` met it with seed 2. No script forces the order of events.

## The cost

An unmount just after a large deletion may make one or two more rounds.
