+++
status = "fixed"
+++

# `getcwd` gave a path of tildes

## How it showed

Another node moved a directory and removed it before this kernel had followed. While a program in it walked to `..`, `getcwd` there gave a path that ended in 256 tildes: 627 times in ten rounds, on release 0.6.0.

## The cause

To give `..` the last parent, the daemon renamed the removed directory's entry to a private name there, and then discarded it again. An entry that stepped aside from a ring could be given that name too.

## The fix

The private name is deleted, and a removed directory's entry is never moved. If it lies under an earlier parent, a walk through it gives `ENOENT`. POSIX allows that, since `rmdir` removes `.` and `..`. `fstat` still works.

| Other ways | Why not, by reading |
|---|---|
| Move the entry while it stays discarded | `__d_move` always hashes it again, in an exchange too |
| Move it under its last true name | `getcwd` would give a path after the removal had returned |
| A name too long for `getcwd` | That gives `ENAMETOOLONG`, and Linux 6.12 takes no name of over 1,024 bytes from FUSE |

## The test

[`getcwd-gives-tildes`](../../tests/bugs/wrong/getcwd-gives-tildes.py).

Three checks demanded Linux's answer for `..`. The simulator's reference and the audit's model now also accept `ENOENT`, but only in a directory that has had another parent and is removed.
`a_removed_directory_has_the_parent_that_it_had_last` accepts it only if the kernel had not followed the move.
