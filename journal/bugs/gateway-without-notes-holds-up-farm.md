+++
status = "fixed"
+++

# A gateway that can confirm nothing held up the farm's reads

A model found it, as a tester of [notes for a gateway's changes](old-copy-lacks-what-gateway-confirmed.md), which caused it. Release 0.7.0 does not have it.

**How it showed.** One master was left, and etcd was away. Each `mkdir` by a workstation kept every node from reading any file in that folder for 25 s. It then gave `EIO`, though it had been made. That breaks P84 and P143.

**Cause.** The change waits for its note under its locks, so that its answer stays true.

**Fix.** With too few masters at hand, a gateway first has the store's present state confirmed, with no lock held and nothing changed.
A change that is under way as the outage begins still waits under its locks. So does each, if most masters answer but cannot write their notes, and etcd is away too.
To drop the locks before the wait would end that, but each kind of reply would then have to cope with being out of date. That was not tried.

**Cost.** Nothing while most masters run. Without them, a gateway's change takes two rounds through etcd in place of one.

**Test.** [The script](../../tests/bugs/stuck/gateway-without-notes-holds-up-farm.py).
