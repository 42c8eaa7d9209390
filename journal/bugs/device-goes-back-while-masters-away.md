+++
status = "open"
class = "lost-data"
issue = "**After a crash of every node, a SAN device or Ceph's image can go back unseen by 1.5 s,** or by as long as every master was away. That is 5 s, and as long as etcd was away, if no master that is back has its notes. Replicate synchronously, and start every master before the nodes."
scripts = ["device-goes-back-while-masters-away"]
+++

# A device or Ceph's image goes back unseen after a crash of everything

## How it shows

A model found it, as a tester of release 0.7.0. It is the part of [two](unnoted-disk-goes-back-far.md) [bugs](recent-replica-of-disk-believed.md) that their fix has left. With the masters killed, a node synced for 15 s, and all 150 syncs were gone with no error.

## The cause

The masters note a device's marks in the background, and no sync waits for them. The block store's position covers all that is before it. A device has nothing like that, and can drop one write and keep the next.

## What is left to try

A form that noted each commit's record, and read nothing back, lost syncs under attack: the device dropped a commit that was under way, or a block that had been placed, and a sync on the old device had the right one refused.
A prototype that [reads every mark back](../noting-the-disks-marks.md#the-two-forms) was exact in a model, and tripled a task's reads. 
**A second model built the smallest exact form** (a886c276, reverted by 91ce0b33). Each round of syncs raised the ledger's serial and waited until the view had it, as on the store when too few masters are left. The script then passed. For a task of `yardstick render`, at 50 a second from two nodes on crowded cores, in two runs each:

| | No wait | By the serial |
|---|---|---|
| Packets | 27, 32 | 87, 81 |
| New views, each written to etcd and sent to every node | 0.01, 0.01 | 1.28, 0.92 |
| Writes of the device | 25, 30 | 39, 38 |
| Tasks that never started, of 400 | 0, 43 | 174, 133 |
| A sync while etcd is frozen | Succeeds | Waits |

It was not dropped for its time. It breaks P84, since no sync would succeed without etcd, and a view for each sync would have the whole farm's fencings queue behind its syncs.

The form to build has the masters note one renewal, which is written after they have been asked. A master gathers the syncs that wait, has one of their nodes renew and read that back, and notes it. That mark is later than every commit of the batch and every earlier mark, so one is enough.
To note each syncer's own renewal does not do: the notes keep eight, and older ones that arrive late would push it out. Joiners must also hear most masters whenever no member is at work.
Either form ends only the loss after a crash of everything. A device that drops a commit under a running node takes the prototype's reading back.

## The test

[`device-goes-back-while-masters-away`](../../tests/bugs/lost/device-goes-back-while-masters-away.py) is expected to fail.
