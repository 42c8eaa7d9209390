+++
topic = "speed"
about = "why an append to the shared log took 60 ms on separate machines, and what is left of that"
+++

# The round trips of an append

**Conclusion.** An append took about four and a half round trips, of which nearly two were a wait for the disk: the log's tail was too short for slow commits. It now grows with their time. Three round trips are left if the log has readers, and one if not.

## The problem

On [96 machines](the-farm-on-separate-machines.md) each append to the shared log took 60 ms or more. A kernel passes one at a time, and at the peak each node has one every 48 ms, so tasks queued for it.

## The trace

The kernel at hand had no `netem`, and the machine's load was over 50. So the links were delayed in the simulator, which runs the real mount and file system on 96 nodes, and in which work takes no time.
A round trip is 10 ms between nodes and to a master, and 20 ms to the disk. Those machines had 15 to 19 ms to the store at that rate.
The farm opens the log, appends 128 bytes and closes it 2,000 times a second, and reads its end after one in ten. The marks are in 384cecf5. Each column is one run of 4 s.

| An append that another leads, mean ms | Before | After |
|---|---|---|
| The call, there and back | 11 | 11 |
| The telling of the group before it, and then its own | 19 | 21 |
| Waiting for a commit | **18** | 0.4 |
| Share of the appends that wait for one | 54% | 1% |
| All, under the kernel's lock | **48** | **32** |
| With the queue for that lock: median, p99 | 228, 392 | 45, 146 |
| The same with no reader | 36, 147 | 12, 38 |
| Bytes sent for each append | 2,600 | 9,600 |

The rows with the queue are of the third second. Before, the queue was always full, and only the number of programs bounded it.

An append stays in [the tail](a-tail-with-each-answer.md) during the commit under way and its own. At 2,000 a second and 20 ms each, that is 80 appends, and a group adds 30. The tail held 64.
Those that wait are then answered together, and come back as one group, which overflows it again. With the disk as near as the nodes, 2% waited, and the median was 38.

On real mounts, 32 nodes offered 800 lines a second, with the store's answers 80 ms late and no reader. With 0.7.0, 40% of the appends took over 60 ms, and 490 a second were done. Now 6% did, and all were done. Each is one run.

## Options

| Option | Verdict |
|---|---|
| Always allow a longer tail | Not built. Each answer carries all of it. Flat out on a quick disk, by reasoning, that is a gigabyte a second |
| Send only what the keeper lacks | Not built. Its last answer is 48 ms old, so it lacks nearly all |
| **Room for 64 appends and 16 KiB for each 8 ms that a commit takes, up to four times that** | Built. It changes nothing on a disk that commits within 8 ms, and earlier releases take a tail of any length |
| Tell the readers of a group while the group before is still being told | Not built. It would leave two round trips. But a size would be told before its transaction has been tried, and a reader that gets two tellings out of order answers the older at once, as a copy. It also doubles the calls to readers |
| Let the host's own appends join a group | Not built. Each takes a telling to itself, which is a sixth of all tellings. That is about 3 ms of the 32 |

**My wrong guess** was that the locks of the log's new pages would show. They take 0.2 ms a group, since they are fetched ahead.

## What stands in the way

- **Readers cost two round trips.** A review lasts 70 to 100 ms, since its `fstat` waits for a commit, so each group tells about 17 readers.
- **The host's own appends wait for a commit,** since no other node keeps them. That node is 1% of the farm, and so can set the p99.
- **The first second** has a median of 129 ms, while the log turns hot and each node's first append waits to be listed.
- **The host sends 19 MB a second** at this rate, where it sent 5.
- **On one machine a commit takes 5 to 7 ms,** so no gain is to be expected there. It was not timed, and nor were separate machines.

A longer tail is still answered early only [within half a second of a commit](what-close-and-appends-confirm.md#early-answers).

`busy_logs` in the simulator's scripts holds these counts, and kills a host whose tail has 200 appends.

A second model attacked this on real mounts, with the store 35 ms late. It killed a new host eight times, and nodes of 0.7.0 put back tails of up to 136 appends. No survivor's line was lost or doubled. Without the longer tail, that story and the count at the peak both fail.
