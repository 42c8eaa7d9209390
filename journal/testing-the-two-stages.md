+++
topic = "fencing"
about = "what a model that had not written them tried on the stages, the watchdog and long timeouts"
+++

# Testing the two stages

A model that had not written them read [the two stages](fencing-in-two-stages.md), [the watchdog](proof-by-a-watchdog.md) and [long timeouts](long-timeouts.md), and then tried them on real mounts of one machine, with a quick build.
Both bugs were found by reading. The faults below found none. They were run before either fix, or between the two, so every member had two stages.

| Bug | |
|---|---|
| [A waiver that was granted late freed a mapped file](bugs/late-waiver-frees-mapped-file.md) | Fixed |
| [A paused guest woke to show old names](bugs/paused-guest-shows-old-names.md) | Fixed, by keeping two stages for members with a watchdog |

## Names and attributes under faults

Six programs on one node each looked at one thing, in a directory of its own. After the fault another node removed, made, renamed or grew a file, changed a directory's mode, or replaced a symbolic link. As each change returned, its program looked again.
Each row is one run. **No look was stale, and no other node was fenced.**

| Agent | Fault | The changes returned after, in seconds |
|---|---|---|
| None | The daemon stops, or all three processes do | 4.6; 5.3 |
| None | The daemon is killed, alone or with its supervisor | 0.1 |
| Failing | All three stop, and wake after 8 s | 8.1 |
| Failing | They wake after 25 s | 20.7 for directories and links, and 25.1 for files |
| Failing | The directories were contended, and they wake after 12 s | 4.7 for the new name, and 12.1 for the rest |
| Failing | A master is killed between the stages, and they wake after 23 s | 20.3 or 23.1 |
| Failing | The daemon and its supervisor are killed, and the node starts after 6 s | 0.1, and 6.3 for files |
| Failing | They stop just after the level is raised from 15, and wake after 26 s | 20.7, and 26.2 for files |
| Failing | The level is raised 7 s after they stop, and they wake after 29 s | 26.6, and 29.2 for files |

## The watchdog

The device was a pipe. A far machine had a mapping, cached attributes, and a `flock` on a file and on a directory. There was no agent, and each row is one run. No old answer or holder outlived its lock.

| Fault | The machine | Its locks moved after |
|---|---|---|
| The store stops for 12 s, all masters for 10 s, the daemon three times for 3.5 s, or the supervisor is killed | Ran on, with its holders | Never |
| The store stops for 40 s | Ran on, and lost its holders, as documented | Never |
| The node is told to stop while the store is away | Stopped the watchdog | |
| The daemon is killed, alone or with its supervisor | Stopped the watchdog | 0.2 s |
| The daemon stops, and its supervisor is killed | Ran on | 17.3 s |
| The supervisor is killed once the kernel is clean, and the daemon wakes | Stopped the watchdog | 11.3 s more |
| All three are killed | Was reset | 14.6 s |

## Tests that long timeouts had made idle

The scripts' sleeps of 1.5 to 5 s were listed, and about 25 scripts whose sleep might wait for a timeout were read. [Two were changed](changes-to-tests.md#with-long-timeouts): `proc-read-keeps-node-out` and `killed-daemon-costs-its-lease`.
Neither was run against its old bug. `lookup-eats-mapped-stores` still makes its caller wait for the daemon.

A script can also be idle with no sleep, if it counts on a name's second lookup reaching the daemon. Those were not searched for.

## Not tried

Absent nodes were only read. Nor were a mixed farm with nodes of 0.6.0, a new era between the stages, or a real watchdog tried.

By reading, a caller that takes a reply in late starts its timeout late, and only the supervisor makes up for that. So a starved program on a machine whose three processes are frozen could keep a directory's attributes past the first stage. That was not shown.
