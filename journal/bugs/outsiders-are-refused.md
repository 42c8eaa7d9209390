+++
status = "fixed"
+++

# The daemon guessed for callers that it could not see

## How it showed

A program outside the daemon's process namespace changed a directory's mode and then used it, while another node changed the mode too.
Its call stood still for 25 s and gave `EIO`. Such programs could also lose a read into a mapping, get `ESTALE` or `EAGAIN` with no fault, and lose the
rights of their supplementary groups. With no descriptors left, the daemon treated every caller so, and lost 40 of 40 reads that `msync` had confirmed.

## The cause

The kernel gives all such threads the number zero. The daemon could not tell them apart, look at their calls, or see that they had taken a reply in.
It had a substitute for each: a probe of the inode's lock, a mark in the access time, a timer, or the likeliest answer.
The probe waited for a lock that the next call held while it waited for the probe. And a `/proc` that could not be read was taken for such a caller.

## The fix

`session::outsiders` refuses them with `EACCES`, and says in the log, once a minute, where to run the node. The substitutes are deleted.
A daemon in the machine's own namespace sees every container, so those are not affected.

Requests whose answers do not depend on the caller are still served: fills, write-backs, closes, unlocks, `statfs` and syncs. The kernel sends some of them from
its own threads. An outsider's `syncfs` fails once the node has lost any change, and does not use up the error of a program inside.

Kernels before 7.3 discard an entry if a check of its name fails with `EACCES`. Programs inside would lose the mounts on it, and `getcwd` would fail.
So there, the lookup of a name whose inode the kernel has gets `ENOMEM`, which leaves the entry, and the next try gets `EACCES` at the parent.

Any call whose answer needs `/proc` now fails with `EIO` if that cannot be read.

## The test

`outsider-chmod-hangs-directory.py` is the case that first showed it. `tests/bugs/lost/outsiders-are-refused.py` tries the refusals, the log, an insider's path, and a container. `unreadable-proc-fails-calls.py` takes all of a
daemon's descriptors away, and `outsiders-syncfs-hears-of-loss.py` tries the syncs. The simulator has `a_program_outside_the_process_namespace_of_the_daemon_can_change_nothing`.

## The cost

A node in a container with its own process namespace can no longer serve programs outside it, the kernel's own threads included, such as a loop device's.
Give that container the machine's namespace. A daemon that may not inspect other users' processes now fails the transfers for which it used to guess.
No speed, format or protocol has changed.

## What is left

An outsider can still use what the kernel has cached, such as a name, its attributes, or the pages of a file that it was handed, since no request comes for those.

## Attempts to break it

- No user can become an outsider under a daemon in the machine's own namespace. There, a loop device on a file, a core dump, an append by a worker of an `io_uring`,
  and the closes of a dying container all worked.
- **A lookup still guessed if its caller's system call could not be read.** A rename that had lost a race was then judged by a name that had gone, and was not made to start over.
  It now fails with `EIO`, as `a_rename_that_has_lost_a_race_fails_if_its_call_cannot_be_read` shows in the simulator. A walk through a hot directory still works, since asking the host is right for any call.
  By reading, this and the transfers always fail where nobody may inspect a process, as with Yama's `ptrace_scope` at 3.
- **Only directories' entries were spared.** By the source of older kernels, any outsider could detach a mount on a file, or make a running program seem deleted. Files are now spared too.
  Linux 7.3 was seen to keep the entry, so it needs no `ENOMEM` at all. `tests/bugs/users/outsider-detaches-mounts.py` checks both answers; the harm itself needs an older kernel.

A second reading of these changes found nothing new. Each failure to read a caller's call gives an error or takes the slower, safe path.
