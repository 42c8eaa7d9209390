+++
topic = "kernel"
+++

# Hearing of syncfs

**The mount is of the kind that has a block device, `fuseblk`, on an empty loop device. That is the only way that we found
to hear of `syncfs`, and it needs Linux 6.18.** Older kernels have since been given [a bell](a-bell-for-sync.md).

## The problem

`sync -f` returned 0, and the node's death then lost all of the 200 files that it covered. The kernel does not pass
`syncfs` on to an ordinary FUSE mount, since an untrusted daemon could stall the machine's `sync`.

## The options

The first three were tried on Linux 7.3 with a daemon of forty lines, which took 1 s to answer a write and 0.5 s to fail a `SYNCFS`.

| Option | Result |
|---|---|
| Keep a hidden page dirty, and commit before answering its writeback | `syncfs` returned after 0.2 ms, before the write had even come. Newer kernels do not wait for a FUSE mount's writeback. Kernels before 6.16 wrote from a copy of the page, so by our reading they do not wait either. |
| Ask for it when mounting | A flag for that has been proposed, but this kernel does not offer it. |
| Mount as `fuseblk` | `syncfs` took 1.5 s and returned our error. Attaching the loop device took 0.3 ms. |
| Commit every change before answering it | Unpacking an archive pays a flush for every call, so this is left for machines that have no other way. |

## What it cost

**The mount table would have shown `/dev/loop7`.** `mount --all` compares the source with the line in fstab, so it would
have tried to mount again. The mount is therefore made by a thread with a private root, in which the
configuration's path is a node for the loop device. The table shows what it did before, but for the type.

**The last unmount now waits for our answer**, and that wait cannot be killed. It matters when the last to let go is one of our
own threads, as the process ends: the thread keeps the FUSE device open, and the open device keeps the wait alive. There are two
such cases.

- A node that stops holds its detached mount until it has left the cluster. It now ends the connection first, through a
  private mount of the kernel's control files.
- A node that is killed as the last process of a container takes the mount namespace with it, and the kernel
  unmounts before it closes the process's files. Holding the namespace open as a file puts the unmount after them.
  `a_node_that_is_killed_as_the_last_in_its_mount_namespace_ends` tests that.

**At first it recalled every writable page**, to get the stores out of the kernel. A direct read into a mapping loses its data if the page is
recalled meanwhile, so anybody's `sync` spoiled such reads on a single node: 109 of 172 beside a loop of `syncfs`. A thread of ours now has
the pages written where they are, with `sync_file_range`, and the recall is left for when that fails.

A machine's plain `sync` now waits for the volume too, as it does for NFS, for at most a call's deadline.

**`SYNCFS` names no handle**, so at first a loss was told only to the first caller and to the threads that had made the lost changes. A job
whose children wrote its files then got success, if anybody else had synced first. Now each process that was running at that first
report gets the error once. Processes outside the daemon's process namespace cannot be told apart, so [they always get it](bugs/outsiders-are-refused.md).
