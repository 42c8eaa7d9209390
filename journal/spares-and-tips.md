+++
topic = "speed"
about = "every message of a render task, and those that went"
+++

# Spares and tips

**Conclusion.** A reservation brings *spares*: the name that the file will probably be renamed to, and the names that its node may delete. So a publish is two calls and one commit, where it was four and one.
A host's answer to a lookup brings *tips*: names that many other nodes have just asked for. The reaper's commits ride on the node's syncs.

## The problem

A trace of every message, on 96 nodes and 32 cores at 1,500 tasks a second. It is of 14,741 tasks, with tips and with the spare for a rename, but not yet with those for unlinks.

| For a task | Count | Waited for |
|---|---|---|
| Reads from the disk | 7.4 | Yes |
| Publish: lookups at the host; claims | 1.17; 1.94 | Yes |
| A node's first use of a frame or its log: name; description | 0.22; 0.85 | Yes |
| The tile: `fstat`; layout; write | 1.09; 1.06; 0.98 | Yes |
| Logs: appends; opens; reads | 1.99; 0.71; 0.15 | Yes |
| Logs: tellings of a size | 0.64 | Side by side |
| Logs, with no answer: closes; news of a commit | 1.07; 0.96 | No |
| Outlines; deliveries; recalls | 0.12; 0.07; 0.08 | Only recalls |
| Packets to masters: an inode's first lock; spans taken | 1.8; 1.1 | Yes |
| The same: scouts; spans given back | 0.7; 1.1 | No |
| The same: new inodes; freed ones | 0.09; 0.27 | No |
| Commits with data; without | 2.3; 0.5 | Two |

Without the unlink's claim, those that are waited for add up to about 22 round trips in a row. That is a sum of counts, and was not timed over a slow link.

**My wrong guess** was that new and freed inodes cost much at the masters. They are 1 of a task's 17 to 20 lock requests, and go in batches. Scouts of textures make 14.
So locks that come with a group were not built: they would save under half of 55 packets.

## Spares

A reservation that has been used is an undelivered claim. Whoever lists the directory, looks at its times or becomes its host must recall it, and a delivery has all of the sender's intents.
So until its next delivery, a sender can change any name that it holds and tell nobody. `lock::claims` calls that the *cover*. Nothing on the disk changed.

| Option | Verdict |
|---|---|
| Answer a rename's lookup of its new name unasked | It needs one more inference from the caller's stack. Not built |
| Unlink with no claim, since the inode's lock protects the name | Each of a name's readers would have to notice a dead inode, and a rename over it could lose the new file. Not built |
| Claims that outlast their delivery | They need a recall for single names, and an expiry. Not built |
| **More names in a reservation** | Built. A wrong guess costs a recall |
| A covered rename of a synced file, which would make a publish one call | Its host could not [complete it for a dead sender](claims-on-names.md). An unsynced file's rename is covered |
| Guess the next name from a run of numbers | It would take `hotdir` off its host, but only because of how that load names its files. Not built |

The model has two more budgets, of 3.6 million states, and two more planted flaws. It passed at once.
**The first build saved no unlink's call on a real cluster**, though its story passed: a node's account of a directory ended with each delivery, and its habits with it.

While a node makes and deletes files, another's first lookup of any of its last 512 names costs a recall, and waits for it if it has failed. That lookup needed the node anyway, for the file's lock.

## Tips

A file that has [never lost a name](fewer-calls-for-a-name.md#the-name-of-a-frame) proves any name that was ever found for it. So a tip needs no promise from the host, and no recall. A tip that fails costs one needless lock.

## What each gave

| Change | Before | After |
|---|---|---|
| Tips: lookups of frames and their logs at the host, on 96 nodes | 0.85, one for each description | 0.22 |
| The spare for a rename: lookups of the new name, with the reviews', on 12 and then 96 nodes | 1.09 | 0.17 |
| Spares for unlinks: claims, on 96 nodes | 1.94 | 1.14 |
| The reaper rides along: commits without data, on 96 nodes. The later run was busier, which also joins commits | 0.49 | 0.28 |
| The first two at the peak, unguided, in turn: calls | 11.8, 12.2 | 10.1, 10.5 |
| The same: packets | 55.0, 58.7 | 52.2, 54.5 |
| The same: ms of processor | 14.4, 13.3 | 13.2, 13.2 |
| The same: p99, ms | 830, 549 | 533, 397 |
| All four, on a second machine: calls | 11.5, 11.3 | 9.5, 9.4 |
| The same: packets | 53.8, 53.8 | 51.3, 44.4 |
| The same: ms of processor | 14.0, 12.8 | 12.8, 14.9 |
| The same: p99, ms | 881, 618 | 636, 2,874 |

**Only the counts show a gain.** The machine's host took 144 s of processor time during the last pair of runs, and I do not know from which.

## What is left

- **An append to a quiet log is six packets**: the open, the append, the close, and the news of its commit. [The open cannot go](appenders-and-the-last-of-a-race.md#what-is-left) while positions are exact.
- Outlines could ride on deliveries, for 0.05 calls.

The trial switches and the trace for these timings are in 870ae957, and an earlier form is in 74f77d10.
