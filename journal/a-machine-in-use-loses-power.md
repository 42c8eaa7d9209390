+++
topic = "fencing"
about = "why open files cost a fenced machine its power, and what proves that a dead mount is unused"
+++

# A fenced machine that is in use loses its power

## The problem

[A machine was spared](no-lock-leaves-a-machine-with-power.md) once its cache was empty and its holders of locks were dead. But the kernel answers some calls on an open file from memory.
So a spared machine gave [an old `FIONREAD`](bugs/spared-machine-gives-old-fionread.md), and had to be given [a false size](bugs/fenced-node-shows-false-size.md) so that `sendfile` would ask.
And where nobody was left to empty the cache, a search of `/proc` for readers was the proof. It had been widened three times, and [still missed one](bugs/unlisted-ring-is-not-seen.md).

## The rules

**Under an agent that cuts the power, nobody answers for a node that ended with a file open.** The daemon lists its programs' handles on the board, which costs no system call.
A fenced daemon reads the list itself. For a dead one, whoever finishes the last purge notes in the proof file whether any is left. No end is hidden at such a fencing, since no lock moves while anybody could look.

**With nobody left to purge, only the end of the superblock is proof.** The fencer puts a *placeholder* beneath each of the dead mount's places in its tree, and detaches that.
A placeholder is a FUSE mount whose device has been closed, so paths go on giving `ENOTCONN`, and the bare folder never shows. The kernel frees the dead mount's loop device with its last user, whatever kind that is.

## Options

| Option | Verdict |
|---|---|
| Kill every program that has a file open on a failed node | Built in 88d72193, in +79 −534 lines. It ends the false size on every farm. It lost, since a fenced node's open files would no longer stay usable (P46), even where no power can be cut |
| Only a new boot is proof | The smallest. But an idle machine would be switched off for each `glockworks fence`, and each crash of its daemon |
| **No proof with a file open** | Chosen |
| The end of the superblock as proof under an agent too | Not built. It would spare a machine whose jobs had ended since the crash. But it needs Linux 6.5, and a fenced daemon that lives has no such end, so there would be two rules |
| A count of the handles, in place of a list | Built first. The kernel sends a release after `close` has returned, so a crash just after the last close cost the power. With a list, the supervisor can strike out the releases that it reads |
| Widen the search for readers again | Nothing in `/proc` shows such a ring |
| Detach the dead mount, with no placeholder | Programs that retry would write to the local disk |

I had expected the first rule to delete the search for living holders too. A farm with no agent still needs that for its proof, and it needs the hidden ends. What went is the search for readers, 116 lines and its helpers.

## The cost

- With an agent, a busy machine now loses its power when its daemon crashes, when it is fenced by order, and in a new era. A file that was closed while a living daemon had no lease counts too.
- Under `up`, after all three processes were killed, a working directory or a descriptor that only writes holds the locks, as a reader did. So does a copy of the mount in another namespace.
- Before Linux 6.5 nothing can be mounted beneath another mount, so there the locks wait until the dead one has been unmounted.
- A placeholder has no record of what was unsynced, so its unmount reports a possible loss.
