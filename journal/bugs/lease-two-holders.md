+++
status = "limit"
class = "two-holders"
issue = "**A lease (`F_SETLEASE`) can have a holder on each node** if `allow_file_leases` is set, as `up` sets it, or if leases are turned on after the mount. Set `fs.leases-enable = 0`."
races = ["lease-two-holders"]
+++

# A lease (`F_SETLEASE`) can have a holder on each node

Its finder was not noted when it was listed.

## How it shows

A lease (`F_SETLEASE`) can have a holder on each node. By default a node now [refuses to mount](../refusing-file-leases.md) while its kernel grants any, so this needs `allow_file_leases`.

## The cause

The kernel grants leases without a request, and FUSE has no way to refuse or break one.
In the newest source that we have read, a file system names its own `setlease`. FUSE's `fuse_file_operations` names `generic_setlease` for every mount, with no capability to turn that off,
and `fuse_notify` has no message that breaks a lease.

The background is in [What FUSE leaves no way to do](../what-fuse-leaves-no-way-to-do.md).

## What was tried

**A BPF program on the hook `file_fcntl`** could refuse `F_SETLEASE` on our files. The test machine [refuses to load such programs](directory-lock-two-holders.md#what-was-tried), so this was not built.

**A guard: one more descriptor for each open file**, since `check_conflicting_open` refuses a lease on a file that somebody else has open.
A process that answered `fanotify`'s permission events stood in for the daemon, on two real mounts.

| The guard is open for | Write leases | Read leases | Harm |
|---|---|---|---|
| Reading | `EAGAIN` on both nodes | Granted, and not broken when a third node opened the file for writing | |
| Writing | `EAGAIN` on both nodes | `EAGAIN` on both nodes | `execve` gave `ETXTBSY`, and `inotify` reported a writer's close of a file that was only read |

So only a guard that writes ends the bug, and it brings wrong answers to programs that take no lease. By reading, the daemon could drop it for an `execve`, but could not hide its events.
Nor can it guard a new file in time, since the kernel has no inode to open until the reply to the create, which also lets the caller go on.
A guard that reads would end only the two write leases, on files that are not new, and would cost every open a call through the daemon's own mount, and a descriptor.

**The guard that writes, in the daemon.** 044e067d built it: one for each open file, which is dropped for an `execve`. The next commit undid it. One run of each, on real mounts of a very busy machine:

| Use | Without the guard | With it |
|---|---|---|
| A write lease, or a read lease, on two nodes | Granted on both | `EAGAIN` on both |
| A write lease on a file that has just been made | Granted, and not broken by another node's open | **The same** |
| A read lease on a file that has been run since it was opened | Granted | **Granted** |
| 200 runs of a program that another process keeps reading | No error | **40 gave `ETXTBSY`** |
| `inotify` reports a writer's close of a file that was only read | No | **Yes** |
| An open and a close, median of 200 | 765 µs | 1,318 µs |

So it would pass this bug's script, and leave the bug. At best it refuses every lease, which `fs.leases-enable = 0` does without harm.

No fix is left to try on a kernel that refuses BPF. It needs a change to Linux.

A second reader of `fuse_notify` and `fuse_file_operations` agrees. A capability that refuses leases was proposed for Linux in 2024, but Linux 7.3 does not have it.

## Why it is a limit

By default no lease is granted: `F_SETLEASE` gives `EINVAL`, or the node does not mount. The one switch for that is `fs.leases-enable`, which is the whole machine's and has no namespace.
`up` must not change its machine, and the tests mount farms of every kind on machines whose settings are not theirs. So they cannot do without the opt-out, and with it the kernel grants leases unasked.
The only other way that was built, the guard above, still gave two holders and broke `execve`.

## The test

[`lease-two-holders`](../../tests/bugs/lost/lease-two-holders.py) is expected to fail, since the rig allows leases. [`tests/guest/leases.sh`](../../tests/guest/leases.sh) shows the default.

## A default that refuses leases

5a48a107 makes `up` refuse file leases unless it is given `--allow-file-leases`. It is only in the history. A plain `up` then fails on any machine with the usual `fs.leases-enable`, and the option still leaves two holders.
