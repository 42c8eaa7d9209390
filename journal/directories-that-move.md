# Directories that move

**Conclusion.** When another node moves a directory, a thread of ours moves it in this node's kernel, by a lookup if that works and otherwise by a
rename that only the kernel sees. The mover tells every node. A walk to `..`, and the second pass of a walk that failed, wait for the move.

## The problem

The kernel gives a directory one place in its tree. `..` and `getcwd` go by that place, which no timeout or notification changes, so they kept the old
parent for good, and a former parent that had become a child gave `ELOOP`. A lookup by the new name does move the directory, but only if it can get the
kernel's rename lock and the old parent's without waiting. On a node that was renaming anything, 44% of such paths gave `ESTALE`. A rename out of the new
parent always did, since it holds that lock itself.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Remove the old name by notification first | It needs the old parent's lock while the lookup holds the new one's, which can deadlock. It does nothing for a directory in use, and detaches mounts |
| Give the directory a new node number | No conflict, but programs inside it keep the old `..` for good, and the kernel has two locks for one directory |
| Look it up again until the locks are free | They never are, while local renames queue for them. Kept for mount points, which cannot be renamed |
| Rename it through our own mount | A rename waits its turn. **Chosen** |

The rename's source is a private name in the old parent, because the real one may be another directory's by then. inotify shows that name.

`getcwd` sends no request, so only word from the mover can help it. That costs a message to each node for each rename of a directory whose lock has ever
left its node. The mover does not wait for the other kernels, since their rename locks may be held by calls that wait for it. It does keep the cluster's
rename lock until they have *heard*. So a second pass that takes that lock, and waits for the moves under way, will need to move nothing.

## Wrong guesses

- That a waiter can wait until the directory's place is certain. Under continual renames it never is. It now waits for one round.
- That whoever asks for a directory's attributes is walking. A rename also asks, under the locks that our thread needs, and so does `O_CREAT` between its
  two lookups of one name. Those wait only briefly. Others that ask under a lock, such as a `mkdir` in a directory that is moving, can lose two seconds.
- That our rename is still right when it gets its turn. A local rename had moved the directory on, and we moved it back. It is now checked when it arrives.
- That every call starts over. `mkdir`, `mknod`, `symlink` and `link` do not, if it is the lookup of their new name that fails: the simulator found that
  in 17 of 1,500 seeds. Those calls are now shown a stand-in (`session/stand_ins.rs`).
