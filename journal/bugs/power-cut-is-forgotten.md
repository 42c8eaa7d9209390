+++
status = "fixed"
+++

# After a power cut, machines that are still booting can be switched off

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

A farm with a fence agent has a power cut. The first machine's mount waits for the others to boot, is stopped (as by the timeout of `mount`), and is started again.
The agent then switches off every machine that is still booting, within 6 s. With UNMOUNTED=1 nothing is restarted, but the first machine was not mounted at the cut.
Right: after a power cut, the machines have three minutes to mount (P87).

## The cause

`PowerCut::shown_by` (crates/cluster/src/member/power.rs) knows a power cut only by its own machine's member from before the boot, which is
removed 2 s after the first join. The conclusion is kept only in that process (`Environment::power_cut`), and not in the view.

## The fix

The masters judge it, and record it in the view. It takes a member that is admitted while no other is heard, and either a new boot of its machine, or a master that has never heard the others. It is over as soon as one of them is heard.

Each process counts the three minutes from when it learns of the cut. So a first machine that mounts again makes a missing machine's locks wait longer.

## The test

[`power-cut-is-forgotten`](../../tests/bugs/stuck/power-cut-is-forgotten.py) shows it on release 0.5.0.
