+++
topic = "speed"
+++

# Attributes with each lookup

**A lookup's reply gives the attributes a timeout again. A recall ends it by evicting a made-up inode, the *decoy*.** A render task makes 9.5 fewer
requests for it. The aim was 50 to 65 requests a task, and **that was missed**: this entry accounts for the 74 that are left.

## Counting

Temporary lines in the daemon logged every request, reply, notification and job, and a script named each inode by its path. The load was `render` on 6 nodes
at the peak's rate for each, for 15 s. Each column is one run, and totals move by about one.

| For each task | 0.2.0 | Now | Why the rest is there |
|---|---|---|---|
| GETATTR straight after the lookup of a texture, a shader or their folder | 9.5 | 0 | |
| First lookups of those, and of missing shaders | 5.3 | 5.4 | The caches start cold |
| The same names again | 7.4 | 7.7 | Attributes end with the lease of 2 s, and missing names must first earn their 15 s |
| Lookups in hot directories | 5.6 | 5.6 | The kernel insists on two. Nothing is cached there |
| GETATTR of hot directories | 9.2 | 9.0 | One for each walk, and three more for a create and a rename |
| GETATTR of hot files and of the new file | 5.3 | 5.3 | Three opens, an `fstat` and a create |
| OPEN, FLUSH and RELEASE | 21.5 | 21.7 | |
| READ, WRITE, FSYNC, CREATE, RENAME and UNLINK | 15.8 | 16.0 | The work itself |
| The daemon's own, to retain pages | 5.2 | 3.1 | That gain is not this entry's |
| **All** | **85.1** | **74.3** | |

## The decoy

[Lookups lost their timeouts](bugs/slow-lookup-sees-old-attributes.md) because no notification reaches an inode that a late caller has yet to bring in.

| Option | Verdict |
|---|---|
| Give one only when a name is renewed, so that the caller holds the inode | An earlier trial saved about 6. By reading it is wrong if the entry was reclaimed, and the file is deleted and evicted while the caller stands still |
| Wait a second for the caller, and then guard its directory, as for names | Reasoned. `chdir` and `O_PATH` keep the inode, and then pass no directory |
| Evict some other inode | **Chosen.** The kernel distrusts a new inode's attributes if it has evicted any since it asked. [This had been rejected](late-replies-and-old-modes.md) for needing a directory's lock, but Linux 6.18 prunes without one |

A recall evicts the decoy only if such a reply may be on its way, and waits for no caller. The supervisor does the same at a purge. A thread of ours plants the next by looking up a random name.
Until then, and on older kernels, lookups give no timeout. A shortage of memory can evict the decoy first, so each lookup checks that it is there. That is one notification, about 0.03 ms a task in all.
If reclaim has the decoy in hand at that very moment, a recall waits until it has gone. The supervisor does not.

At first a lookup started the planting, and did not wait for it. Our thread then kept the mount busy after that call had ended, and an `umount` straight after a read failed.
Now an open starts it, and waits for up to 250 ms. A lookup could not wait, since its caller may have the root locked. So a node on which nothing is ever opened has no decoy.

The story for it first passed with the cure taken out. The simulator's kernel reclaims inodes at random, and any eviction does the decoy's work. So the story turns that off.

A create's reply still gives no timeout, since the kernel takes it in however late it is.

## What was not built

All of these were reasoned, and none was tried.

| Idea | Would save | Why not |
|---|---|---|
| Attributes that outlast the lease, ended by the supervisor | 6.6 | With no fence agent, a machine whose three processes freeze or die together would give old `stat`s and `read`s, where now only mappings are old. With an agent it would be exact. A farm can also set a longer `lease` |
| Names that outlast it | 0 | The lookup would only become a GETATTR |
| A hot directory whose mode is cached while its times are stale | 9 | Linux 7.3 has that state, but every reply clears it first. A `stat` in between would miss other nodes' changes. To close that gap the host must stop all changes whenever any node renews, which is 64 times a second on 96 nodes |
| Names of hot files, kept under the file's lock | 2 on 6 nodes | On 96 nodes each opens a frame's file 2.7 times, and the first two lookups cannot be kept |
| No FLUSH for handles that only read | 1.8 | It is chosen at the open, and is the only sign that closing one of a process's descriptors has ended its `fcntl` locks |

## What a request costs

One profile of the release build, with frame pointers, on 12 nodes and 4 cores of a busy machine. A task took 12.4 ms, of which the nodes' loops took 7.5.

| In the first poll of a request | ms a task |
|---|---|
| The dispatcher's own bookkeeping, deadlines included | 0.2 |
| Replies, which wake their callers | 0.5 |
| Lookups in `fs`. Taking the two locks is 0.08 of it | 0.3 |
| The rest of a lookup | 0.15 |
| Looks that tell a check of a hot inode's permissions from a `stat` | 0.3 |

I had expected far more in the first and third rows. A request that cached state can answer already needs no task or timer. A second, synchronous path with no lock holder and one record for each thread
could save at most about 0.35 ms, or 3%, and would repeat the logic of lookups and opens. So it was not built. Most of a request's cost is its two wakes, and only not making it saves those.

## Two round trips that went

- A check of a hot directory's permissions asked the host once a second, and so did every check that came while that waited: 0.65 calls a task on 48 nodes. The host commits first, and the caller often has the kernel's lock
  on the directory. Now one call a second is made beside the checks.
- A new file's [claim against being run](bugs/claims-pile-up.md) took one round trip to a master at its create, and one at its close. It is now sent only if the file's lock moves.

## Walks of a whole tree

The aim was 1.5 times bindfs, and **only `tar` meets it**. These are seconds for 6,000 small files on two nodes, with release builds, in two turns. The machine's load was over 100, so only large differences mean anything.

| | `tar x` | `ls -lR`, other node | `du`, there | `chmod -R`, there | `du`, first node | `rm -rf`, there |
|---|---|---|---|---|---|---|
| bindfs | 3.7, 4.1 | 1.3, 0.3 | 0.4, 0.3 | 0.5, 0.3 | 0.06, 0.07 | 1.1, 1.1 |
| 0.2.0 | 4.4, 4.5 | 2.2, 2.1 | 0.8, 0.8 | 7.4, 4.9 | 1.5, 0.8 | 4.8, 3.6 |
| With the decoy | 5.4, 4.4 | 2.4, 1.5 | 0.7, 0.2 | 14.1, 4.9 | 1.3, 1.1 | 4.2, 4.9 |

In a profile of the `chmod`, most of the time went to moving each file's lock from the other node, one after another. `rm` has to do the same. The next thing to try is to fetch exclusive locks ahead along a listing, as is done for shared ones.
