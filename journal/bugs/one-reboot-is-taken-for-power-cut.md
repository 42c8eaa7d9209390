+++
status = "fixed"
+++

# One machine's reboot is taken for the farm's power cut

## How it shows

An independent tester, with the recorder, found it while reading the code for the recorder's fence agent. A machine loses its power with its controller, so the agent fails.
As `docs/san.md` advises, it is booted and mounts. Ten seconds later `status` says that all is well. Another node's daemon is then killed.
The first machine is given the fencing, logs `the farm has had a power cut`, and runs no agent. A read of the dead node's file gives `EIO` after 25 s.

It showed in 3 runs of 3. When the first agent succeeded before the boot, the read took 4 s, in 3 of 3.
The script has two nodes. On a larger farm the rebooted machine must be the one that is chosen to fence.
[The fix that brought the wait](late-boot-loses-power.md) admits that its conclusion can be wrong, but no known issue says so.

## The promise

P17 and P72: one node's failure costs the others no error, and at most 10 s and the agent's time. P87 excuses the three minutes only after everything has stopped.

## The cause

`PowerCut::shown_by` (`crates/cluster/src/member/power.rs`) concludes from its own machine's member of an earlier boot that all members of that view have lost their power.
`power_off` then waits for any victim whose `joined_epoch` is not later, even one that has been heard since.

## The fix

[The masters now judge a power cut](power-cut-is-forgotten.md), and find none while any member is heard. The old rule applies only below level 15.

## The test

[`one-reboot-is-taken-for-power-cut`](../../tests/bugs/stuck/one-reboot-is-taken-for-power-cut.py).
