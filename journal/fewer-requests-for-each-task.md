+++
topic = "speed"
+++

# Fewer requests for each task

**The problem.** The main job is bound by sleeps and wakes ([where-the-main-jobs-time-goes.md](where-the-main-jobs-time-goes.md)),
and each FUSE request costs two of each. The aim was under 40 requests a task with no loss of exactness. **It was missed:**
71 became 64.

## Counting

A temporary line in the daemon logged every request with its inode and name. The runs were `render` on 16 nodes at 333 tasks a
second for 30 s, which is the peak's rate for each node. One run each, on a machine at loads of 40 to 200; totals move by about one.

| For each task | Before | After | Why the rest is there |
|---|---|---|---|
| LOOKUP, missing shaders | 7.3 | 2.7 | First sight, and once in 15 s |
| LOOKUP, shaders, textures and their folders | 8.7 | 8.8 | Their attributes end with the 2 s lease |
| LOOKUP in hot directories | 5.9 | 5.9 | Nothing is cached there; the kernel insists on two of them anyway |
| GETATTR of the output directory | 3.9 to 4.7 | 3.3 | The kernel drops them at each of three changes |
| GETATTR of a file just created | 1.0 | 0 | |
| GETATTR of hot files and of `frames` | 6.6 | 6.6 | Permissions come only with the size. The 2.3 for `frames` should go with a crowd of 96 |
| OPEN, RELEASE, FLUSH | 20.7 | 20.8 | See below |
| READ, WRITE, FSYNC, CREATE, RENAME, UNLINK | 16.3 | 15.8 | The work itself |
| **All** | **71.1** | **64.5** | |

## What helped

- **Missing names that outlast the lease**, in directories that are searched ([recalling-names.md](recalling-names.md)). I had
  expected more. A name that exists gains nothing from a long timeout: its LOOKUP would only become a GETATTR.
- **A new inode's attributes** may be kept. They had been withheld because the kernel installs them even after a recall. But until
  it does, it does not know the inode, and a recall already waits in that case. This was wrong for a caller that is over a second late,
  and [has been taken back](late-replies-and-old-modes.md).
- **A crowd that was counted wrongly.** The log showed that 61% of the hot directory's GETATTRs got no timeout. I first guessed that
  commits in flight hid the durable attributes. In fact the host remembered only seven changers, so a repeat among them looked
  like no crowd. Each such GETATTR was also a call to the host. With 96 nodes repeats are rarer, and so is the gain.

## What did not

| Idea | Finding |
|---|---|
| Full timeouts at first sight, for names that exist | Tried: 0.3 fewer. Not worth a longer wait for names that are looked up only to be deleted. |
| No `read` that ends in `EAGAIN` | Not built. All reads of the device together are 2% of a daemon's time in the profile. |
| No FLUSH (4 a task) | Reasoned. It is chosen at `open`, before anyone can know whether a lock will be taken, and it is the only sign that a descriptor was closed. |
| No OPEN (17 with RELEASE) | Reasoned. It holds for the whole mount, and writable handles need their flag for direct I/O. |
| Files' attributes past the lease, dropped by the supervisor | Reasoned. `read` would be stale after a whole machine was frozen. |
| Caching a hot file's permissions but not its size | By reading, a store notification of no bytes drops only the size and times. But it must follow the reply, and a `stat` in between would be stale. |
| Names in a hot directory, kept under their inode's lock | Reasoned: about 2 fewer. But a local `rm` or `mv` would wait for the name's timeout, since it holds the lock that the expiry needs. |
| Sending a whole texture at its first read | Reasoned: 1.5 fewer READs for twice the bytes. |

So the 37 requests that open, move and close are near the floor for this job over FUSE as it is. A longer lease would
save lookups, and would cost as much at every failure.
