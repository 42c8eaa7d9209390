+++
topic = "running"
about = "why a removal in the background is a rename, a record and an ordinary process"
+++

# Removing whole trees

`rm -rf` of 300,000 files took 112 s in [a trial as a studio](../docs/internals/studio.md), or three hours for a whole volume, and it dies with its terminal or its node.
The aim was a name that goes at once, with work that outlives a node, and that can delete nothing which its caller could not.

## Who deletes

Only the chosen design was built. The verdicts on the others are by reading.

| Option | Verdict |
|---|---|
| The reaper takes a whole tree as an orphan | Fastest, and resumed for free. But it needs a new kind of orphan on the disk, and stored credentials. And the node's own kernel learns of a removal only from the reply to its own call, so each rule at the kernel's edge would need a second way in |
| A trash folder in the root, which root empties | The rename crosses quotas' borders. Root would delete what the user could not |
| The oldest node's daemon starts a worker for each record | Needs no timer, but every volume would pay a lock on its root at each change of the view, and it would not notice a worker that was only killed |
| **A rename in place, a record, and a process of the user's. A timer on each machine resumes** | Chosen. The nodes, the protocol and the format are unchanged, so the main job runs the same code as before |

The price is that resuming rests on systemd's timer or on cron. The tests run `--resume` themselves, and the two units have never run under systemd.

## The hidden name

My first plan moved the tree into a private folder beside it. But `mkdir` fails in a full quota, which is just when a removal is wanted, and a rename does not. The record is outside the show, and is usually small enough to lie in its inode: a removal worked on a volume that had refused `dd` its first block.

## Renames that race

`rm -r` holds a folder open, and goes on emptying it after somebody has moved it to safety. Here each deletion first checks every name on the way down, which leaves the one call that has begun.

Moving each folder into a private one before emptying it would close even that, and would need no stack. But each such move takes the farm's one `Rename` lock, none crosses an inner quota's border, and whatever had to stay would lose its path.

| Files | `rm -rf`, s | Returns, ms | Finished, s |
|---|---|---|---|
| 10 | 0.030, 0.049, 0.027 | 58, 22, 21 | 0.10, 0.07, 0.09 |
| 10,000 | 2.8, 4.2, 4.6 | 80, 34, 38 | 5.0, 5.2, 4.3 |
| 100,000 | 26.4, 20.7, 18.2 | 29, 10, 17 | 29.4, 24.0, 29.6 |

These are release builds, run in turn, on three cores of a machine that was busy with builds. The worker takes about a quarter longer than `rm`. The checks are the likely cause, and I did not time it without them.
It has one thread, and keeps to the listing's order, so that the node takes its locks ahead as it does for `rm`.

## Whose rights

A record's owner says whose removal it is. The rest is the user's to forge, so groups count only if the user still has them, and the path is opened as the user.
A record holds its own inode's number, or a file that root had copied could be passed off as root's order.
It also has the set-user-ID bit, because [an owner can change](bugs/removal-gains-roots-rights.md).

At first a waiting removal was found again only by its path. Then `remove show/cache show` would have left the first record failed for good. So it has its parent's file handle too, which root turns into a path before it becomes the user.

## Not done

- Nothing limits the number of workers, and one tree has only one.
- Progress is in names. A tree's bytes are known only if it has a quota.
- A caller's sandbox or own mounts bind its own worker, but not one that root resumes.
