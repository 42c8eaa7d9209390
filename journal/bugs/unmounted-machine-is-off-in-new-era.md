+++
status = "open"
class = "hangs"
issue = "**Once etcd has lost its data, a listed machine that does not have the volume mounted is switched off.** Set `action = \"reboot\"`, or mount everywhere."
scripts = ["unmounted-machine-is-off-in-new-era"]
+++

# A new era switches off a machine that had unmounted

Found while making the fix that is named below.

## How it shows

It is what [the fix for sound machines](healthy-machine-loses-power.md) has left. A listed machine unmounts cleanly. The masters and etcd then die under the other nodes, and etcd comes back empty. After 15 s the agent switches that machine off. That breaks P73.

## The cause

Nothing but the lost view said where the members ran. A machine that does not join may be frozen with its old pages, so `power_off_strangers` (crates/cluster/src/member/power.rs) takes the safe side.

## What is left to try

Write each member's name in its record of the ledger, and spare the machines that no taken slot names. A record can be lost, and 0.5.0 writes no name, so any slot without one must still count against all.
That does not hold where only the agent stops writes, since a member with no slot can be replaying another's journal.

## The test

[`unmounted-machine-is-off-in-new-era`](../../tests/bugs/stuck/unmounted-machine-is-off-in-new-era.py) is expected to fail.
