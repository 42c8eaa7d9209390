+++
status = "fixed"
+++

# `up` never mounts again after its container is replaced

## How it shows

An independent tester of the fix for [a farm with no fence agent](no-fence-agent.md) found it.

`glockworks up` runs in a container, with its folder on a volume. The container is killed, and a new one on the same host runs `up` on that folder. No process or mount of the first is left.
The new nodes join, but hand the old ones' fencings back and forth. All 64 shards stay rebuilding, and nothing mounts. It showed in 5 runs of 5, of which the longest waited for 75 s.
With the same `/run` in both containers the cluster is up after 4 s (2 of 2). So it is with release 0.5.0 and a new `/run` (1 of 1), so this is new.

It breaks P87. Its exception points to [failures.md](../../docs/fencing.md#without-a-fence-agent), by which the locks under `up` wait only "until no program has a file of that mount mapped or open for reading".

`status` names the way round only while a turn is at the step `proof`. Each new turn waits out the lease again, and meanwhile `status` names no command.

## The cause

The boot's id is the host's, so the new members answer for no predecessor, and `await_proof_from` (crates/cluster/src/member/proof.rs) does not take the machine as booted.
The proof files went with the old `/run`. `LocalMounts::ask` (crates/mount/src/neighbours.rs) finds none of that member or its lineage, and says no for good.

By reading, a kept `/run` is not always enough. If a FUSE mount from outside the container has taken the old connection's number, `is_disused` is false for as long as that lasts.

## The fix

Each mount is on a loop device, which the kernel keeps for as long as it keeps the mount's pages, and which every container sees in sysfs. That device now has a *badge*: 26 bits of the cluster's id, and 36 of the mount's lineage.
If no device on the machine has a dead member's badge, nothing is left of its mount. That needs no file, and does not mistake a number that has been used again.

The badge is the device's limit on its size, and far too large to have any effect.

| Option | Why not |
|---|---|
| Proof files in the folder of `up` | A reused number would still hold the locks, and it would do nothing for `glockworks mount` in a container |
| The connection's number in the view | The same for a reused number, and it changes the view's form |
| The badge as the name of the device's file | Before Linux 6.18 that file is a bell, which has no name |

None of those was built.

## The cost

None is known, and none was measured.

## The test

[`new-container-waits-for-proof`](../../tests/bugs/stuck/new-container-waits-for-proof.py), unchanged. `CONTROL=1` keeps `/run`.
