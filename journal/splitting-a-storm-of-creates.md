+++
topic = "speed"
about = "one directory's reservations, shared among several nodes"
+++

# Splitting a storm of creates

**Conclusion.** When a directory's host grants 20,000 reservations a second and is asked for nothing else, it splits them among *deputies*, by the names' hashes. A create then costs the host half as much, and the farm about a tenth more.
The rules are the last two in `lock::claims`, and the code is in `fs::hot::claims::{splitting, deputies}`. The disk's format is unchanged.

## The problem

`hotdir` on 96 nodes [fills its host's one thread](what-limits-a-busy-host.md) at about 35,000 creates a second. Each create is one call, to reserve its name, and a share of a delivery.

A profile of 24 nodes was flat on both sides. In the host, 47% of the samples were in the kernel, 9% in the trees and 8% in `fs`. In a caller, `fs` had 7%, and most of the rest was the kernel's seven requests.

## Options

| Option | Verdict |
|---|---|
| A node sends many reservations in one call | The kernel holds the directory's lock from a create's lookup to its end, so a node has only one at a time |
| Calls go through the masters, which batch them | Tried on 24 nodes (03aa5a31). The host took 113 µs for each create in place of 94, and the masters 128 in place of 19. Little gathers at the rate that four cores allow |
| Guess the next names from a run of numbers | [Refused before](spares-and-tips.md#spares), since it serves only some ways of naming |
| A shorter path in the host | No function has 2%. Not built |
| Several trees for one directory, each with its host | It would spread deliveries, renames and unlinks too. It needs a new format, and listings, times and `fsck` across the parts. Not built |
| Deputies that the host asks about each name that it needs | Mixed work could go on, but each rename would cost one more round trip. Not built |
| **Deputies that only keep two senders from getting one name** | Built |

## How it works

1. The host sends each deputy the hashes of its share of the names that exist or are claimed. Reservations wait for that, for 250 ms at most.
2. It answers each sender's next reservation with a *referral*, which lists the deputies.
3. The sender asks a deputy for each name, and delivers its intents to the host as before. A deputy grants a name once. It takes no lock and reads nothing.
4. A referral counts as a claim on every name. So when the host needs any name, it ends the split and recalls the referred senders, who forget the deputies.

Nobody ever asks a deputy what it has granted. A sender that it refuses, or does not answer, asks the host, which ends the split. So no death needs a rule of its own: a new host already recalls every listed sender.

**My wrong guess** was that names which exist could still be used during a split. A delivery is taken in over several transactions, so a name can exist there while its sender has already removed it.

## What it gave

24 nodes and 96 programs, with quick builds on four cores of a crowded machine, in turn. The threshold was lowered, since these cores cannot reach it. Every answer was right.

| | Without | With |
|---|---|---|
| The host, µs for each create, less what a typical node took | 59, 61 | 31, 27 |
| All processes, µs | 728, 789 | 815, 847 |
| Creates a second | 5,431, 5,031 | 4,899, 4,759 |

So where the cores are the limit it loses, since two deputies are woken more often than one host. That is why it begins only when a host is over half full.
**It has not been timed on 96 nodes.** By these shares the host would allow about 70,000 a second, and 32 shared cores about 43,000.

## The tests

The exhaustive model of claims has splits, and three more planted flaws. It also passed once with an unasked delivery among two splits, in 5.2 million states. The simulator's stories in `deputies` kill the host, a deputy or another sender, and run storms under random faults, in which 608 splits began. They found each of four planted bugs.
The random scenarios split after every reservation.

## Limits

- Any lookup of a name that exists, a rename, an unlink or a `stat` of the directory ends a split. So the main job never has one.
- Ending one recalls every sender. A paused or dead sender then holds up the whole directory, where it used to hold up only its own names.
- A directory with over 262,144 entries begins none. One ends when a deputy has 800,000 names.
