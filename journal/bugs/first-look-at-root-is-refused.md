+++
status = "fixed"
+++

# A user's first call on a new mount gave `EACCES`

## How it showed

The suite found it on a starved machine, and a model traced it. Three users' threads of `a_node_judges_by_the_owners_and_modes…` were refused a path that anybody may search. Release 0.7.0 has it too.

## The cause

No lookup brings the root, so the kernel begins with a mode of 0 for it. It [drops a reply that a recall overtakes](../late-replies-and-old-modes.md), and judges by what it had.
The daemon took an inode's first protection to be in place, which is untrue of the root.

## The fix

The first time that a user other than the superuser asks for the root's attributes, they are installed before the reply (`Protections::doubt_root_once`).

## The cost

One `stat` of the daemon's own for each mount. By reading, a program of user 0 that has dropped its capabilities can still meet this once.

## The test

[`first-look-at-root-is-refused`](../../tests/bugs/wrong/first-look-at-root-is-refused.py). Without the fix, the user was refused on 2 of 5 nodes, and with 0.7.0 on 1 of 5.
