+++
status = "open"
class = "hangs"
issue = "**Healthy nodes give `EIO` for some 20 s after a fault** if dozens of them saturate one machine. With 96, errors still came a minute later, and before a fix one node was fenced. Ease the load after an outage."
cannot_show = "The only known case takes 96 nodes and a whole machine of 32 cores. The journal file has its command."
+++

# A saturated farm of 96 nodes went on giving `EIO` after a fault had ended

## How it shows

`audit run any --seed 817691798 --nodes 96 --seconds 600` ran once at c03de01, with 96 nodes and their flat-out load on one machine of 32 cores. **It failed.**

Its first fault froze the store for 12.6 s, 4 s after the load began. From then until the load stopped, eleven minutes later, calls on healthy nodes gave `EIO` in every half minute, usually about one call in a hundred.
Some failed at once. After most of the twelve faults it took 29 to 61 s until a probe had worked on every node, and one node that no fault had struck was fenced for keeping a lock.
Filling the volume did not end in `ENOSPC`, and three nodes did not work while etcd was empty.

None of the four promises was broken. Nothing was lost or stale, the longest wait was 26.4 s, and `fsck` was clean. The errors stopped with the load.

## The cause

The nodes logged 226,000 times that they were failing a call because [one behind it was out of time](long-queue-outlasts-deadline.md).
With 32 nodes, nearly all such failures were traced to [threads that were waiting on other nodes' mounts](other-mounts-caller-fails-calls.md), which only a machine with several nodes has.
The fencing of a healthy node and the slow recoveries have not been traced.

## What was tried

That cause is cured. At 44210d2 the same seed then ran with 60 nodes on 20 cores, which is as crowded, for seven faults. **It still failed, but the errors no longer went on.**
They ended within 22 s of each fault, and there were none in the 65 s that followed the last outage. No healthy node was fenced, and `fsck` was clean. The old code was not run at that size.

| What still failed | |
|---|---|
| Errors just after a fault | About 1,400 calls gave `EIO` in the 22 s after the store's freeze, and ten around a reset of connections |
| Outages were given up after about 5 s | 190,000 calls failed in two outages of 10 and 13 s. By reading, other mounts' threads [still count for that](early-eio-in-outage.md) |
| Waits | One failure cost other nodes 11.0 s, and another 12.6 s. It took up to 21 s until every node worked |
| A full volume | It [gave `EIO`](full-volume-gives-eio.md) in place of `ENOSPC` |
| One stale load | On the frozen machine, [as it woke](frozen-machine-stale-mapping.md) |

**With 96 nodes on 32 cores, the seed still failed at 05f5c93**, in one run with `--seconds 240`. The audit stopped after the first fault, since one node's probe had not worked a minute after the store's freeze.
Errors came in two bursts, about 10 and 50 s after it, and 9,333 calls failed. In the second, writes really had waited for up to 28.9 s. Nothing was lost or stale up to then, and nobody was fenced.
That has not been traced. At c03de01 the same seed's recoveries took up to 61 s, so one run does not show whether this is better or worse.

Other mounts' threads are [now left out](../searching-only-our-own-callers.md) on a crowded machine. **The seed has not been run on 96 nodes since.**
With 12 nodes on four cores and `--seconds 150`, every node worked within 2.3 s of the store's return, no healthy node was fenced, and the full volume broke no promise. That run failed for two other reasons.

- The frozen machine made eight stale loads as it woke, which is [the limit of a farm with no fence agent](no-fence-agent.md). The seed always has that fault.
- A truncate into a page, and a store that faulted on it, were under way on one node when an outage of the store hid the file's end. For 14 s after the outage the node kept taking the file's lock,
  and neither call ended until the fault got `SIGBUS` at 25 s. That has not been traced.

Later errors were traced to [every caller taking a turn as host](../what-a-backlog-costs.md). With that cured, the seed passed once on 96 nodes with `--seconds 20`, which is its first two faults. The frozen machine cost another node 10.6 s.
On 48 nodes it failed only for that machine's stale reads as it woke. The whole 600 s have not been run again.

## The test

The command above shows it. It is not part of `make test`, since it takes the whole machine for 13 minutes. The part that is cured has [a script](../../tests/bugs/stuck/other-mounts-caller-fails-calls.py).
