+++
status = "fixed"
+++

# `umount` of a dead mount succeeded, though the crash had lost files

## How it showed

An independent tester of [the fix for `umount` after a crash](umount-hides-crash.md) found it. A node was killed just after 20 files were copied to it, and the job unmounted before another node had taken its place.
`umount` succeeded, no call had failed, and none of the files existed.

## The cause

`umount` took `ENOTCONN` from its `syncfs` for success, since that is how an operator clears up. Only a successor read the dead node's mark, and now none would come.

## The fix

`umount` reads the mark itself. If changes may have been lost, it unmounts, and then fails with a message that says so.

## The test

[`umount-of-dead-mount-hides-crash`](../../tests/bugs/lost/umount-of-dead-mount-hides-crash.py) failed without the fix.

## The cost

A script that clears up after a crash may now see `umount` fail though the volume is unmounted. The false alarms are those of the first fix. `umount -l` and `umount -f` still report nothing.
