+++
topic = "running"
about = "0.6.0's own daemons beside new ones, under load"
+++

# Upgrading a real farm

**A working farm of 0.6.0 can be upgraded as the manual says. Trying it found [one hang](bugs/fault-spins-beside-earlier-host.md), which is fixed.**

## The problem

The manual promises an upgrade while the farm works, but no daemon of 0.6.0 had ever run beside a later one. The tests use [a relabelled copy](protocol-levels.md#testing-between-builds) of the program, and the simulator at level 15. Both run today's code at each end.

## Options

| Option | Verdict |
|---|---|
| `up` of one release, then `up --only` of the other | Not built. It would try neither the mount helpers nor the files that `init` and `certify` write |
| The main job alone as the load | It takes no locks, so it could not have met the hang |
| A test in `make test` | It would need a second release build, which takes 8 minutes |
| **[The recorder](../tests/promise-check/README.md#upgrading-a-working-farm), on a farm that the old program sets up, with the main job beside it** | Chosen |

## The runs

The old program was a release build of 16e49e38. Each farm had four nodes on four cores of a machine whose load was 60 to 600, so the times say little. Each run ended with two read-backs and two runs of `fsck`.

Before the fix:

| Order | Recorded calls | Outcome |
|---|---|---|
| `manual` | 239,468 | No wrong answer. One load took 8.4 s, which was the hang. The script restarted the store before its port was free |
| `reverse` | 340,417 | One `locks` heard nobody within its 1.9 s, at a load of 200. Four more of the same passed |
| `kills` | 451,914 | Clean |
| `back` | 362,926 | Clean, also by 0.6.0's `fsck` |
| `straggler` | 197,827 | Refused, but with other words than the manual gave. It now gives both |
| On Ceph: both releases' commands, two kills, a node going back | 950,740 | No wrong answer and no error. The main job missed tasks, since four cores carry 11 a second and it offered 60. It now runs flat out |
| Half upgraded, with eight random faults | 584,248 | No wrong data. Nine syncs gave [a known false alarm](bugs/dead-mapper-fails-others-sync.md). One node worked 6.4 s after its cut, in place of 5, since the agent rebooted it |

After the fix, with quick builds:

| Build | Order | Recorded calls | Longest, s | Outcome |
|---|---|---|---|---|
| 89826fdd with the fix | `manual`, twice | 734,585 | 0.69 | Clean |
| | `manual`, on Ceph | 224,726 | 1.88 | Clean |
| | `back` | 289,278 | 0.31 | Clean |
| | `straggler` | 167,819 | 3.96 | Clean |
| | `kills` | 436,601 | 5.69 | No wrong answer. One `status` of 0.6.0 reached nobody in time |
| | `reverse` | 1,121,839 | 1.59 | No wrong answer. So did one `status` and one `top` of 0.6.0 |
| 3fd1a46f | `manual` | 329,015 | 0.38 | Clean |

`kills` and `reverse` ran together on the four cores, at a load of 400. Those commands missed even etcd, so the cause is probably starvation.

After the last fix, with a release build of a2169451. The three ran together on 12 cores, at a load of 40 to 160:

| Order | Seed | Recorded calls | Longest, s | Outcome |
|---|---|---|---|---|
| `manual` | 64633283 | 445,953 | 0.27 | Clean |
| `reverse` | 64633285 | 528,395 | 0.55 | Clean |
| `kills` | 64633284 | 360,536 | 4.45 | No wrong answer. One sync gave [the known false alarm](bugs/dead-mapper-fails-others-sync.md), after a machine had lost its power |

No command failed this time, which fits starvation. `back` and `straggler` were not run again.

## By reading

Every type that both releases encode was compared. Two differences at level 15 looked like bugs, and are none:

- `Error::NoLists` is gone, which renumbers `Dropped`. But no node sends `Dropped`, and `NoLists` needs a volume that this release does not mount.
- A sentry can say `OpenFiles`, which 0.6.0 cannot read. It takes that for silence, and has the power cut, as was meant.

That comparison missed the hang, whose byte lies after the answer and is in no type.

## Not tried

Separate machines, more than four nodes, systemd's units, a SAN, gateways, and a farm with no fence agent.

## From the package

The package of 48a6c50f was unpacked by `dpkg-deb -x`, with the checkout hidden. `up`, 10 s of the main job on four nodes, `down` and `fsck` ran from it: 2,431 tasks, with nothing wrong.
