+++
status = "fixed"
+++

# A directory's file handle can give `ESTALE` while another node renames it

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

With no fault, the file handle of a directory gives ESTALE while another node renames that directory.

A gateway's kernel drops its unused names, as it does when memory is short, and then opens a directory's handle. The directory has a name
throughout. It shows once in some thousands of calls, and once in 100 if a program on the gateway watches the directory by inotify, as Samba does.
Right: it opens. P162 says that a handle works through renames on any node, for as long as its file has a name.

## The cause

The kernel finds the directory's name in three steps, and calls the handle stale if it moves in between. `keep_in_place` in
crates/mount/src/names/file_handles.rs holds other nodes off only while `!tree.has(directory)`. But the tree forgets a directory with its *inode*.
If the kernel has dropped only the entry, or its FORGET comes after the new lookup of `.`, the tree still has it, and the hold ends at once.

With CONTROL=1 the other node renames a neighbouring directory instead.

## The fix

The hold lasts until the same thread's lookup of the name has been answered.

## The cost

None.

## The test

[`moving-directorys-handle-is-stale`](../../tests/bugs/answers/moving-directorys-handle-is-stale.py) showed it on release 0.5.0, and passes now. With the fix, none of 3,616 calls was stale.
