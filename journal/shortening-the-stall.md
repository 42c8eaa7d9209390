+++
topic = "fencing"
+++

# Shortening the stall

## The problem

One failure may add 10 s to a wait, and we aim for 3. A node that hung and went on sending heartbeats cost
14 s: 12 of patience and 2 of lease. A frozen or cut-off one cost 6.5 to 8.6 s: 5 of silence, and then the lease.

## Hiding the lease in the silence

A node that has been frozen for 5 s has had no lease for 3. The survivor only lacked the proof. Of these ways to
get it, only the last was built.

- *Watch the node's renewals on the disk.* They are not forced, so a power cut can undo one that the node has
  counted on. The survivor would see an old count and stop waiting too soon.
- *Force every renewal.* Sound, but each lease would then hang on the disk's slowest operation, and a farm at rest
  would make 200 forced writes a second.
- *Make the lease depend on the masters too.* The whole farm would stop reading its caches whenever they are away.
- *A notice*, chosen. After 2 s of silence, the member that would do the fencing forces a notice into the suspect's slot.
  A renewal reads that sector, and counts only if it is blank or has been durably blanked. A notice that is still
  there after the preemption dates the lease. The cost is one small read for each renewal.

A node that is cut off from the masters but not from the disk could go on taking notices down. It leaves them up
instead, since it is about to be fenced. That has a price for testing: few faults now end in a fencing while the lease
is running, and with the check of the notice removed on purpose, 400 file seeds still passed.
`a_notice_that_was_answered_does_not_shorten_a_later_lease` fails on that bug.

**Why not 3 s.** What is left is the silence, and a frozen node cannot be told from one that will wake in a moment. Five
seconds, less the age of the last pulse and a tick, is what lets a pause of 4 s pass. Each second saved there would come
off that pause, and a wrong fencing loses a node's unsynced work. So it stays.

## Less patience, and more to say

Patience went from 12 s to 5. So that this fences no honest node, three more things count as excuses: writing back
a page that this demote has not yet written, a search for room, and the start of a demote that had to wait for its holders.
A page that comes down again earns nothing, or a program that loops on `msync` would cover for a hung node.
A rebuild's patience now runs from the last report that came in.

The simulator gained a check that a lone failure keeps no call waiting for 10 s. For these runs every episode was a
hang of 30 s.

| Rule | Seeds over 10 s | Longest |
|---|---|---|
| 6 s, and any excuse gives 6 s more | 3 of 100 | 11.7 s |
| 6 s; waiting for a lock or a peer gives only 3 s more | 2 of 300 | 10.07 s |
| 5 s, and 3 s more | 1 of 300 | 11.7 s |
| The same, and a demote is excused only by hosts and pages of its own inode | 0 of 500 | |

I had expected the first rule to do. But a hung node goes on calling hosts, which wait for its locks, so for 4 s
its own victims were its excuse. The two seeds of the second rule had also waited 1 to 2 s for a refused truncate. One seed of
the first had waited for room on a full volume, so the check allows 3 s more there.

The last rule could wrong a node whose recalls queue behind another inode's. So a master also blames nobody for a late demote while
any member is silent or awaits replay. A hung node whose waits on that same inode never cease is still excused for up to a
minute. Closing that needs to know which task waits for what.

**The simulator's hang ended with the incarnation, and a real one does not.** When the audit stopped a daemon's notifier threads, the
node was fenced in 7.2 s, joined again 50 ms later, took the same locks and hung again: 11.1 and 14.6 s. A node that was fenced for
keeping a lock now stays out until its calls into the kernel have returned.

## Figures

The longest wait on another node, in the audit with four mounts. The machine's load average was 40 to 80.

| Fault | Before | After |
|---|---|---|
| Machine frozen, daemon frozen | 6.5 to 8.6 s | 5.1, 6.0 s |
| Cut off one way; from all but the disk | The same | 6.0; 5.0 s |
| Cut off from the disk | 8.0, 8.4 s | 6.0 s |
| Hung, with heartbeats | About 14 s, by the constants | 7.6, 7.6, 7.7, 8.1 s |

Later runs of freezes and cuts gave 4.9 s twice and 6.0 s three times. In one of the slow ones the locks were free at 5.0 s. The last
second is probably a caller that gave a live host 4 s to answer, and then 2 s more before taking over; that was not traced.

## A bad link between two nodes

Cutting one node off from the others, but not from the masters, made a call wait 9.67 s. By the constants, each host that a call
meets costs it 4 s to give up on the route and 2 s more in case the host is dead. Now a peer that leaves a ping unanswered is also pinged through a
master. If it answers there and not directly, it is alive and the link is bad, so the caller takes over at once. A node that has found two bad
links tests all its others, so that one call does not meet them in turn. Sending the same call again by the other route would save the takeover, but
needs a record of answers at the host, and was not built.

## Where the time goes at 96 nodes

Single failures there had seemed to add 9 to 12.5 s. In one run at a load of 400 on 24 cores, the longest waits were 13.6 s for a frozen master, 12.1 s for a killed node and
11.4 s for a hung one. But the frozen master's shards were granting again after 3.0 s, and the killed node's locks were free after 2.2 s, just as on an idle
machine. The longest wait with no fault was 10.4 s, among the calls that replace a file by renaming it from one hot directory to another. So the rest is the queue that was there anyway, and
no interval was changed.
