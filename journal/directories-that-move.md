+++
topic = "kernel"
+++

# Directories that move

**Conclusion.** A node that is about to rename a directory tells every other node first. Each node whose kernel knows the directory then holds
new walks at its parents, and a thread of ours renames the kernel's entry, by a rename that only the kernel sees. A walk that was already past that
point is told that the old name still stands, because any other answer would make the kernel discard the entry.

## The problem

The kernel gives a directory one *entry* in its tree. `..` and `getcwd` go by that entry, which no timeout or notification moves, so they kept the old
parent for good, and a former parent that had become a child gave `ELOOP`. A lookup by the new name does move the entry, but only if it can get the
kernel's rename lock and the old parent's without waiting. On a node that was renaming anything, 44% of such paths gave `ESTALE`. A rename out of the new
parent always did, since it holds that lock itself.

## Moving the entry

| Option | Verdict, by reasoning |
|---|---|
| Remove the old name by notification first | It needs the old parent's lock while the lookup holds the new one's, which can deadlock. It does nothing for a directory in use, and detaches mounts |
| Give the directory a new node number | No conflict, but programs inside it keep the old `..` for good, and the kernel has two locks for one directory |
| Look it up again until the locks are free | They never are, while local renames queue for them. Kept for mount points, which cannot be renamed, and for entries that were discarded |
| Rename it through our own mount | A rename waits its turn. **Chosen** |

`session/placing.rs` renames the entry from its real old name, and exchanges two entries that have swapped names. An entry that is in the way is moved
first. The mover waits only briefly for the other kernels, since their locks may be held by calls that wait for it. That is why `getcwd` can [show the old path for a moment](bugs/getcwd-lags-behind-rename.md).

## Keeping the entry

The first design told the other nodes afterwards, and repaired what the kernel had discarded. `getcwd` was then 124 of the 158 failures in 59,000 races. There were four causes.

| `getcwd` gave | Because | Now |
|---|---|---|
| `ENOENT` in a live directory | A walk checks a cached name with a lookup. If the answer differs, the kernel discards the entry, even one that has moved meanwhile | New walks wait at the parent, and older ones are *spared* |
| The same, with no walk | A rename or `rmdir` that fails with `ENOENT` discards the entries of both its names. And the first half of an exchange discarded the second directory's | Such a call starts over, with the parent frozen. An exchange is made as one |
| A name of tildes | Our rename began by giving the entry a private name, and could then be refused | It uses the real name |
| The path of a removed directory | Nobody was told | [Removals are announced](removed-but-still-held.md) |

Ways to get a walk past an old name without losing the entry:

| Option | Verdict |
|---|---|
| Bring the entry back afterwards | This was the first design. `getcwd` fails in between, and mounts beneath the directory are lost. Kept as the last resort |
| Fail the lookup with `ENOMEM` or `EINTR` | These do leave the entry, but the program gets them. Used for our own threads |
| Say that the name stands, and fail the next request with `ESTALE` | `open(O_PATH)` and `mkdir` send no next request, and it uses up the kernel's one retry. Not built |
| Keep new walks out, and say that the name stands to those already in | Their calls overlap the rename, so that answer is true. **Chosen** |

A false answer here would be a stale name, which is far worse than a failed `getcwd`. So a walk is spared only on proof:

- **The directory still had the name when we closed its parent.** An announcement can come late, after the mover has stopped waiting. So the mover
  sends a second message to say that our answer came in time.
- **The walk entered the parent before that.** Every walk asks for the attributes of a closed parent, and of one that an entry has left in the last 2 s.
  If any walk is let in early, nobody is spared.
- **The lookup checks an entry, and would not make one.** The two requests are the same, but the thread's stack in `/proc` tells them apart.

The stack also shows whether a request for attributes comes from a walk, which holds no lock and can be kept waiting. A `mkdir` asks the same under the
very lock that our rename needs, and used to lose two seconds. Stacks are read only while a directory is moving.

## Figures

One node called `getcwd` in a loop for 3 s, beside a walker and a maker of files, while the directory was renamed without a pause. The twelve runs
cover one parent and two, renames and exchanges, and a mover on the same node, on another, and on both. The machine was busy.

| | Before | After |
|---|---|---|
| Wrong answers from `getcwd`, old paths apart | 22% to 57% in each run | None of 268,000 |
| Renames by another node, in one parent | 789 | 934 |
| The same, between two parents | 652 | 407 |
| Walks meanwhile, in one parent | 393 | 131 |
| Walks beside another node's exchanges, between two parents | 1,024 | 66 |

A rename of a directory whose lock has ever left its node now waits for one round trip to every node. A node that does not answer costs 1 s, once.
In races of only the 26 moves that concern directories and removals, 12 of 413 had a wrong `getcwd` or `fstat` before, apart from old paths after a rename.

## Wrong guesses

- That a waiter can wait until the directory's place is certain. Under continual renames it never is. It now waits for one round.
- That our rename is still right when it gets its turn. A local rename had moved the directory on, and we moved it back. It is now checked when it arrives.
- That every call starts over. `mkdir`, `mknod`, `symlink` and `link` do not, if it is the lookup of their new name that fails: the simulator found that
  in 17 of 1,500 seeds. Those calls are now shown a stand-in (`session/stand_ins.rs`).
- **That the kernel has an entry where our last reply put it.** A starved thread took in an older reply later, which moved the entry back, and new walks
  were then spared for a name that was long gone. 1,100 races on real mounts missed that, and the simulator's `moves` showed it in 7 of 1,380 seeds.
  An errand now waits until the old parents' locks have been free, and then asks the kernel for the entry's name.
- That an entry which is still in the way after 300 ms is part of a ring. It was only waiting for a slow disk. Rings are now found by following them.
- That any error from a check discards the entry, as it does in the source that we read. The comparison of the model with Linux 7.3 showed that most are passed on there.
- That a round can chase an exchange until it sees both halves. Each lock that it asked for came just after the next exchange.

## Three faults that only a busy machine showed

With 8 to 14 copies of the test on real mounts side by side, 8 of 96 runs failed. Logging each answer showed three causes.

- **The first rename in a parent held no walk back.** The note that its caller had yet to take the reply in was kept only if the cache had a record of the parent,
  and a parent of which nothing had been given a timeout has none. A new walk then found the old entry, and discarded it just after the kernel had moved it.
  Nothing brought it back, since the walk was thought to have begun too late for that. The record is now made. With this alone, 2 of 84 runs failed.
- **A thread of ours watched itself.** After a removal is announced, one job discards the entry, and the next waits until that job's thread has run. The pool
  often gave both jobs to one thread, which always saw itself running, and could wait a whole second. The remover then took the node for slow, and stopped waiting for it.
  So moves went unconfirmed, walks were not spared, and removed directories were freed while they were held. A thread now knows that it has run. With both, 3 of 331 runs failed.
- **A rename overtook the answer to a lookup.** A check of the old name was answered by a hot parent's host just before a rename here, and reached the kernel just after it.
  We took that for a lookup that moves the entry back, so our record had the wrong name, and the next move spared no walk. Such a lookup now looks again.
  With all three, none of 159 runs failed. That is too few to prove the third cure, which rests on two logs. At b8222f7, [1 of 336 failed](bugs/getcwd-fails-beside-moves.md#the-test).

The simulator cannot show the second, because it gives each job a new thread. Only that one has a test of its own.

## What is left

In these cases the entry is discarded and brought back, so `getcwd` can give `ENOENT` in between, and mounts beneath the directory are detached:

- The node took over 1 s to hear of the move, or the entry over 2 s to move, or the walker got no processor for 2 s.
- The walker got no processor at one point during an exchange. A lookup does not say which of the two entries it checks, and we wait only 1 ms for it.
- A racing rename has to be refused at that name. On older kernels, the same goes for a check of the name that fails with `EIO`.
- Three or more directories take each other's names before the first has been followed, [unless one went through a spare name](bugs/getcwd-fails-beside-moves.md#what-was-tried).

A removed directory has no entry to rename. If it moved just before its removal, a walk from it [gives `ENOENT`](bugs/getcwd-gives-tildes.md).
A node that was fenced checks the directories that its kernel knows, a hundred each second, and shows old paths until then.
