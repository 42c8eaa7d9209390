+++
status = "fixed"
+++

# A check that overlaps a list's removal goes by the old mode

Its finder was not noted. [A tester](../testers.md) gave it a script.

## How it shows

A folder's list lets one named user in and bars the folder's group, so its mode shows the mask: 0770. `setfacl -b` leaves 0700. A member of the group is barred before and after, but a `chdir` that overlaps the change succeeds.
The program then stays in the folder, though each later call is judged afresh.

With the mount's top folder and six callers in a loop, it showed by the third removal in 20 runs of 20: 14 times on the node that made the change, and 6 on another.
Callers on another node that opened a file in the folder got nothing in 3,000 removals.

## The cause

Linux reads the mode, and then asks for the list. If the list has gone by then, it judges by the old mode alone, and takes the mask for the group's rights. These calls send no other request, so the daemon cannot [check them again](../access-control-lists.md).

The race is Linux's own: the same script showed it on tmpfs, by the eighth removal. Here the second step is a request, so the gap is wider.

## The fix

A thread that asks for the list in order to be judged is no longer told that there is none, if the kernel may have seen one in the last 25 s. It gets a list of three entries that says what the present mode does, and the kernel goes by that alone.
The thread's stack tells such a request from a program's `getxattr`, which still gets `ENODATA`. The inode's attributes are invalidated before either answer, so that the kernel keeps neither for the other kind of caller.

| Option | Result |
|---|---|
| Know the caller by `fuse_permission` on its stack | The bug showed at the first removal. That function's second check is a tail call, so `generic_permission` is looked for too |
| Narrow the mode first, and then remove the list | Not built. A crash would leave half the change, and a slow thread would still have the old mode |
| Answer `ESTALE`, so that the walk starts over | Not built. `fchdir` would give that error |

## The cost

For 25 s after an inode has lost its list, each check of anybody but its owner costs two requests and a look at `/proc`.
A thread that gets no processor for all that time, just after it has read the mode, still meets Linux's own race.

## The test

[`list-removal-lets-barred-user-in`](../../tests/bugs/users/list-removal-lets-barred-user-in.py), unchanged.
