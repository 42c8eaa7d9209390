+++
topic = "speed"
about = "`append` and `hotdir` at full size"
+++

# What limits a busy host

**Conclusion.** `hotdir` fills its host's one thread. `append` does not: it waits for commits, and for its own programs. Both also use so much processor time on the other nodes that 32 cores could not reach their aims.

All figures are of 96 nodes on 32 cores, with builds that are not [guided](a-guided-build.md), and runs of 7 to 9 s.

## Where the time went

| For each operation, µs | `append` | `hotdir` |
|---|---|---|
| The host's thread, and how busy that was | 19; 64% | 29; 96% |
| Its couriers | 24 | 24 |
| The other nodes' loops | 190 | 430, in seven requests |
| The load itself | 255 | 153 |
| The most that 32 cores could do, each second | 64,000 | 47,000 |

Both of the host's profiles are flat. A node's kernel lets one append to a file through at a time, so 96 are under way at most, and a commit takes 0.56 ms.
In a profile of 24 nodes, four fifths of the load's time was its four programs on each node spinning for that lock of the kernel's.

**My wrong guesses** were that one courier limited both, and that one misplaced yield made appends wait.

## What each change gave

| Change | Before | After |
|---|---|---|
| An appender that opened the log before it turned hot also leaves its kernel's size to the last of the race. Every open handle is a watcher, so the host does tell it | 30,699; 30,766 | 35,067; 32,102 |
| Up to four couriers, which wake each other: appends | 35,067; 32,102 | 37,366; 35,651 |
| The same: creates | 35,607; 34,405 | 35,483; 36,164 |
| The same again, on a second machine: appends | 29,799; 29,808 | 23,364; 27,639 |
| A group's leader yields before its wait for a commit, not after | 23,850; 27,924 | 23,364; 27,639 |
| The next commit is sent before the last one's answers | 23,364; 27,639 | 28,096; 29,899 |
| A create costs its host no search of the durable view, no count of a leaf's blocks, and a quicker comparison of each changed block | 35,682; 20,533 | 38,807; 27,627 |

The second machine's host took much of its time during the first run of appends and the second of creates. Only the first row and the last are gains that I trust.
The couriers (`6b1e76e5`) were taken out again. The leader's new order does no harm and stayed. Sending the commit first was one `next_turn` after the host's commit, and was not kept.

## What is left

**An append takes as long as four commits, and should take under three.** With one program on each node nothing spins, two thirds of the processors are idle, and there are 39,533 a second, at a p50 of 2.4 ms.
A commit starts 18 µs after the one before, which is too soon to hold the group that waited for that one. So each group seems to miss a commit, and the leader's yield was not the only cause.
I did not trace the other. Writing each turn's appends at once has [since been tried](scheduling-and-groups-of-appends.md#appends).

Without the spinning, the host's thread would bind near 52,000 a second.
