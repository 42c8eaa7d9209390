+++
status = "fixed"
+++

# `symlink` of a name that existed gave `ESTALE`

## How it showed

[A check of the promises](../promise-checks.md) met it once in 113 runs, with the seed 54642654. A `symlink` on a healthy node gave `ESTALE` in place of `EEXIST`. It had queued behind an exclusive create
of the same name, while another node moved a directory there from another parent. `mkdir`, `mknod` and `link` could do the same.

## The cause

The kernel does not start these calls over if it fails to move a directory's entry to the name that they look up, so they are shown [a stand-in](../directories-that-move.md#wrong-guesses).
That was skipped if our record had the entry under the new name already. But the record lists that name as soon as any lookup has found it, and the create's lookup had failed to move the entry.
The order of the recorded calls fits this, and the same order gives the same error in the simulator. Nothing was logged in the check itself.

## The fix

In that case the thread's stack is read. The stand-in is skipped only if the kernel is checking an entry that it has.

## The test

`a_directory_that_an_earlier_lookup_failed_to_move_is_still_found_to_exist` in the simulator's scripts.

## The cost

By reading, one more look at `/proc` for a lookup of a directory that is still on its way. Where stacks cannot be read, the stand-in may make the kernel discard the directory's entry for a moment.
