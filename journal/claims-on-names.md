+++
topic = "speed"
+++

# Claims on names: a publish is one commit

**Conclusion.** The host of a hot directory no longer makes a file's create, unlink or rename. It grants a claim on the names, in memory. The sender records the
whole change in its own slot, where its next commit covers it, and hands its changes over in batches. No call waits for a disk, and `fsync` needs only its own node's.

## The problem

A render task publishes its output in the directory that all nodes share: create, write, `fsync`, rename, and unlink an older one. That took 15 round trips in a row,
5.5 commits and 14 disk writes. Each node's kernel holds the directory's lock over a create, a rename or an unlink, so a node's tasks queue behind all of these:

| Call | Waited for, under the kernel's lock | Waits for now |
|---|---|---|
| Create | A lookup at the host, the sender's commit of an [unsure link](names-in-a-hot-directory.md), a call, the host's commit | A lookup, which [reserves the name](fewer-calls-for-a-name.md) |
| Rename | A lookup, a call, the host's commit | A lookup, a call |
| Unlink | The sender's commit, a call, the host's commit | A call |

On 96 machines 1.3 ms apart, a node has 48 ms of that lock for each task at the peak, and held it for 70 to 96.

Unsafe imitations, which kept nothing to replay, showed what there was to gain:

| Imitation | Where | Gain |
|---|---|---|
| Hosts answer before their commit | 96 machines, one run | 1,311 to 1,818 tasks/s, and the lock was held for 12 to 14 ms |
| The same | 24 nodes on 8 cores, six windows | 10 ± 3% of the processor time. With 1.3 ms added to each round trip, the p50 fell from 104 to 81 ms |
| No commit before a create or an unlink | The same | 3 ± 4%, and the far p50 fell to 95 ms |

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| **The host applies the change at once, and commits later.** The sender keeps a copy to send again. With the entry the host commits a note of the inode, in case the sender dies first | An entry can then be durable before its inode is. That needs inode numbers reserved on the disk, notes in the directory, pending names in the slot, one order over all senders, and a survivor that completes inodes before any of the dead node's locks move. The last would put a directory's host in the way of every recovery |
| **Inodes made ahead of need**, whose link counts if the directory has a note of their id | This mends what sank [loose inodes](bugs/crash-in-big-directory.md), and recovery stays lazy. But the host writes two items for each name, an old file's unlink still commits first, and `fsync` still waits for the host's commit |
| **The host holds the change back** until the sender's unsure link is durable | Nothing new on the disk. But `fsync` must cover a new file's name, so it waits for two commits in a row |
| **The host only lends the name** | **Chosen** |

The chosen design is a two-phase commit in which the sender decides. Its record is the one point at which a change becomes durable, for both halves. The host's promise is
only in memory, and is protected by one durable fact: the directory lists the slots that may hold intents. Several things then come for nothing.

- An entry never points at an inode that is not durable, so recovery has no new step. A dead node's intents are read from its slot by whoever first needs one of its names.
- A rename never outlives the data written before it, with no commit first, since one journal has both.
- A call that runs out of time has changed nothing.
- Two slots never have live intents for one name, so there is no order to keep between senders.
- Neither a sender's demote nor a host's waits for the other. A handover, a death and the end of a deferral are one path: the next holder recalls whoever is listed.
- The check for a claim is inside `entries::find`, `entries::set` and `require_sure`. No caller can forget it.

## Details that took thought

**Times.** A directory's times must have changed when the call returns, so the grant changes them. If the delivery changed them again, `tar` and `rsync` would find the
date that they had set overwritten. If it never did, a host's death would lose the change. So the directory counts its grants, each intent has its count, and taking one in changes the times only if the count is ahead.

**Terms.** I first meant to mark what had been applied by the sender's numbers alone. But a late copy of an old claim can enrol its sender again, with a lower number, and
intents that it had not yet forgotten would be applied twice. Each enrolment therefore draws a random term. The model shows the failure without it.

**A rename that the host completes.** A farm logs "done" after its rename, and others trust the log. Appends are durable at their host, so a sender's death would leave the line and undo the rename.
POSIX allows that, and a directory that is not hot has always done it. But hot ones did not, and about one kill in fifty would have shown it to the main job's review, by my estimate.
A rename of a synced file to a free name needs nothing more from its sender. So its claim carries it as a *bequest*, which the host makes if the sender dies.

**Listings** recall every claim that is out when they begin, and none for their later stretches. Recalling the claims within each stretch would cost about 2,000 recalls for one listing at the peak.

## What the checks found

`crates/lock/tests/protocol/claims.rs` runs the real `Sender` and `Roll` with two senders, two names and up to three hosts: 4.4 million states, with any message late or lost, and deaths at every step.
Each of seven planted breaches of the rules is found. It also found two real bugs, both in bequests, which 300 seeds of the simulator had passed:

- A sender gave up a rename, delivered, and died. The host took the rename for a bequest while the delivery's commit was releasing its names, so a lookup saw a change that a crash could undo.
- My first fix annulled the bequests that a delivery covered. The model then had the claim arrive after the delivery. The roll now remembers how far each sender has delivered.

Thinking through a frozen sender while etcd has no quorum, I found that a listing would wait 4 s, take the host for dead, take over, and then stop the whole directory while it waited for the same sender.
A script showed that. A host now tells its caller to ask again after 2 s.

A script found that a rename over the sender's own new file had the host recall the sender. The sender now looks at its own intents first.

## What it costs

- An unsynced create or unlink in a hot directory can be lost with its node, as in any other directory. Before, it was durable at once, which nothing promised.
- A failed node's names of its last second, and any listing or sync of their directory, wait until it is fenced. A lookup that waits holds its own kernel's lock on the directory, as it did before while it waited for the file's inode.
- Another node's first look at a name under a second old costs a recall and up to two commits.
- A `stat` of a busy directory waits for one commit, since times that have been seen must not go back.
- A change of host calls every sender that has a claim. In the simulator, with a claim on each of 1,000 nodes, all had made and synced another file 0.21 s after the dead host's locks moved. That counts no processor time.
- On a nearly full volume the host declines, and the change goes the old way. So do directories, hard links and moves between directories.
