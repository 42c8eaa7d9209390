+++
topic = "running"
+++

# A volume gains features while it is in use

**Any node sets the missing feature bits once the cluster speaks protocol 16.**

## The problem

Checksums, witnesses and times of birth need an incompatible bit, since 0.6.0 would not keep them up. Bits were set only by `upgrade`, with the farm stopped. A farm that upgrades while it works would never have got them.

## Options

| Option | Verdict |
|---|---|
| `raise-level` joins as `grow` does, and writes the superblock | Its machine may not reach a SAN. It can be killed between the two steps, and a new era raises the level with no command. Nodes would still have to learn of the bit |
| The view carries the bit | Two records of one fact, and etcd can go back |
| **Each node sets it, at its mount or when it hears of the level** | Chosen. One rule covers `raise-level`, `up` and a new era |

Neither of the others was built.

## The rules

- The writer has the lock that `grow` takes, so neither undoes the other. A node that finds the bit set flushes the disk, in case its writer died first.
- A node starts nothing that needs the bit until it has done that. Meanwhile it keeps up what others have started, so no common moment is needed.
- A node that mounts a volume with the bit is of this release, whatever the level. So new messages may be sent for an inode that has sums or a time of birth.

An idle farm gets the bit at its next mount, and not at `raise-level`. Nothing can be written before then.

## The test

`a_volume_of_release_0_6_is_whole_before_and_after_it_gains_features_while_mounted`, in `crates/cli/tests/real/upgrades.rs`.
