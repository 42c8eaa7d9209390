+++
status = "open"
class = "users"
issue = "**A barred user's `chdir` or `access` can succeed while an access control list is being removed.** So can a walk through a cached name, or the opening of a FIFO. Narrow the mode first."
scripts = ["list-removal-lets-barred-user-in"]
+++

# A check that overlaps a list's removal goes by the old mode

## How it shows

A folder's list lets one named user in and bars the folder's group, so its mode shows the mask: 0770. `setfacl -b` leaves 0700. A member of the group is barred before and after, but a `chdir` that overlaps the change succeeds.
The program then stays in the folder, though each later call is judged afresh.

With the mount's top folder and six callers in a loop, it showed by the third removal in 20 runs of 20: 14 times on the node that made the change, and 6 on another.
Callers on another node that opened a file in the folder got nothing in 3,000 removals.

## The cause

Linux reads the mode, and then asks for the list. If the list has gone by then, it judges by the old mode alone, and takes the mask for the group's rights. These calls send no other request, so the daemon cannot [check them again](../access-control-lists.md).

## The verdict

The race is Linux's own: the same script showed it on tmpfs, by the eighth removal. Here the second step is a request, so the gap is wider.
With `chmod 700` before each `setfacl -b`, 1,000 removals let nobody in.

## The test

[`list-removal-lets-barred-user-in`](../../tests/bugs/users/list-removal-lets-barred-user-in.py) is expected to fail.
