+++
status = "fixed"
+++

# After an interrupted `mount`, `umount` hid a loss

## How it showed

A model found it, as a tester of 0.7.0. `mount` was interrupted while the store was away. The volume appeared later all the same. After a fencing had lost a change, `umount` exited with 0.

## The cause

The node outlived the helper, which enters the mount in libmount's table only once it is there. Without that entry umount(8) does not run our helper. `mount -n` left no entry either.

## The fix

The node's parent has a pipe from the helper, and stops the node if that closes before a byte has come. That covers every way in which the helper can end, with no signal handler. With `-n` the helper makes the entry itself.

It adds nothing to a task's events.

A second model read the change and ran its script, but made no new attack on it.

## The test

[`umount-hides-loss-after-interrupted-mount`](../../tests/bugs/wrong/umount-hides-loss-after-interrupted-mount.py).
