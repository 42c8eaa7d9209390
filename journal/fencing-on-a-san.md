+++
topic = "store"
about = "a SAN has no store"
+++

# Fencing on a real SAN

## The problem

The `Disk` interface was meant to ask no more than a SAN offers. Reading the SCSI and NVMe rules, and the source of
one target, showed that it asked for five things that a SAN does not give.

| The store | A SAN | What closes the gap |
|---|---|---|
| A key belongs to a connection | It belongs to a machine's path, and a write carries none. Register a new key, and the paused old process can write again | Whoever registers first opens the device exclusively, and writes through that. The kernel keeps it until the last write has ended |
| A preempted key is banned | It may register again | A handle registers once, before the view knows of it. `multipathd` must not do it for us |
| A fence lasts | It ends with the reservation, when the last node unregisters | A node that leaves swaps its key for a parked one. The next to join or fence removes those |
| A fenced node cannot read | It can, and a delayed read could return a block that has since been reused | After a read, a node looks for its own key unless it saw it in the last second. A preempt waits that second out |
| A client resends unflushed writes after a restart | The kernel hides the restart, and the next flush succeeds | Every write is forced |

The same look, before each write, keeps a fenced node out when an array has forgotten its reservations.

## Choices

Reasoned, not measured against each other, unless a figure is given.

- **"Registrants only", not "all registrants".** The second survives its holder's leaving, which was the attraction. But it too
  ends with the last key, so parking is needed anyway. And tgt's source appears to keep a freed pointer to the holder when that
  type's holder is preempted. Exclusive *access* would stop reads, but also `status`, `fsck` and udev on any unregistered machine.
- **Raw commands, not the kernel's `IOC_PR_*`.** Those could not list keys until lately, and always ask for persistence, which tgt refuses.
  So multipath is ours to handle: each path is registered in turn.
- **A path that is down does not stop a join.** It keeps the machine's last key, though, which would be a way round a later fence.
  So a node that registers also preempts any key that has just lost some of its paths.
- **Weak devices must be asked for by name.** Without the abort, a write that the target has accepted may land after the preempt, and only time
  protects against that. Such a device [now needs a fence agent too](bugs/weak-reservations-late-write.md). The mode is never detected, because two machines that detected differently would be worse than a refusal.
- **Threads, with one asynchronous write each.** The first version used plain `O_DSYNC` writes. The device's counters then showed 200 flushes
  for 200 such writes by `dd`: the kernel forces the write and then flushes the whole cache too. That took 5.9 ms against 2.3 ms for an
  unforced write in a busy emulated guest. It does not do so after an asynchronous write. `io_uring` would spare the threads, but is often switched off.
- **Without reservations, the view says whom to power off.** The other idea was a roll of keys and machines on the disk, which would have left the
  cluster's code alone. But a disk without compare-and-swap cannot hand out places in a roll simply, and there was no room for it with 4 KiB sectors.
  The price is that a new era knows no names, and must power off every listed machine that does not join it.

## Wrong guesses

- The preempt first returned at once, since a lease of 2 s always followed. The same day [notices](shortening-the-stall.md) removed that wait for a
  silent node, and with it the cover for both the last look and the writes that cannot be aborted. Now the preempt does its own waiting,
  and the conformance test demands that reads fail as soon as it returns.
- The first rig for a strong device was the kernel's target through `tcm_loop`. Linux 6.12 deadlocks there on the first PREEMPT AND ABORT: the command waits for
  the work queue that is running it. Over iSCSI the same target is fine.

## Trials

[docs/san.md](../docs/san.md) lists the devices on which the conformance tests ran.

**Faults under load**, at `6d7dcf6`: three emulated machines on tgt with `"weak-reservations"`, each with a node and a master, on a
busy host. Nine processes each made a file, synced it, appended a line to one log and synced that, noting elsewhere what had succeeded.

| Fault | What happened |
|---|---|
| A node paused for 14 s | Its key was preempted. A raw write from its machine, which had worked before, failed with a reservation conflict. The others went on after about 8.5 s, and it joined again when it woke |
| A running node preempted with `sg_persist` | Its next journal write failed. It joined again in 1 s, and its old journal was replayed 4.7 s after that write |
| A node killed and started again | Its locks moved after 5.3 s |
| The target stopped for 10 s | Calls waited, and nobody was fenced |
| Every reservation cleared | The two nodes whose logs were read found out within a second. All joined again, and the reservation was back |
| A machine, with its master, powered off | Its locks moved after about 8.5 s |

All 2,180 confirmed files and lines were there, once each, and `fsck` was clean. With `"agent"`, a paused node's locks stayed put through five
failures of the agent, and moved 2.7 s after the sixth run had powered the machine off; 232 confirmed, none lost, `fsck` clean. That agent was a script
for the emulator's power switch. Of the standard ones, only `fence_dummy` was run, by hand, on input of the same form.

An earlier run of three of these faults, with the host at a load of 50 to 150, lost nothing either. But there a killed node, on the machine that also had etcd,
was marked dead only after about 7 s, and one survivor's longest wait was 17 s, over the 10 s that a failure may add. etcd was timing out at the time. That was not traced further, and was not seen again.

## Against GFS2 and OCFS2

[The figures](earlier-measurements.md#against-gfs2-and-ocfs2-at-118dbb6) miss most targets. During `append` the hosting node's one thread had 83% of an emulated processor, about 3.4 ms
for each line, while the other machines were mostly idle and the device's threads took about 1% each. Profiles of two of the other nodes were flat, with no function
above 8% of the node's time; the host's own was not caught. So the disk is not the limit there. The likely one is that an emulator makes system calls and
switches between processes very dear, and FUSE with a remote host makes many more of them than a kernel file system does. That is a guess, and only real machines can test it.
