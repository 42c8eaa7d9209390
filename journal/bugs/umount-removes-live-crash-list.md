+++
status = "fixed"
+++

# `umount` removed a running node's crash list, and found no mark from a bind

## How it showed

A second reader of the change that [named the marks after the mount point](umount-hides-crash.md) found both. That change had caused them.

- `umount -r` of a busy mount reported a loss, and left it read-only. It was made writable again, and the node crashed with a store. The file's next `fsync` returned 0.
- `umount` of a read-only bind said that changes may be lost, with no fault at all. So did that of any bind of a dead mount.

## The cause

`umount` removed the mark and the list once it had reported a loss, even if the node went on, as it does after `-r` or while a bind is left. The node then kept them in files that had no name.

And it looked for the mark under the path that it was given. A bind has none, and a missing mark counts as a loss.

## The fix

They are removed only if the file system has ended. The mark has a second name, after the connection, by which `umount` finds it from any path.
A read-only mount is judged by the mark only on the node's own folder, since programs may be writing beside a read-only bind.

## The test

[`umount-removes-live-crash-list`](../../tests/bugs/lost/umount-removes-live-crash-list.py) and [`umount-of-bind-raises-false-alarm`](../../tests/bugs/wrong/umount-of-bind-raises-false-alarm.py) failed without the fix.
