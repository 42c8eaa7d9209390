+++
status = "fixed"
+++

# `link` can give `ENOENT` if its node stalls for a second

## How it shows

`link` gives `ENOENT` if its node stalls for a second.

An independent reader of the journal and the documents found that it had no entry. It is told in [`link-count-too-low`](link-count-too-low.md).
It takes one fault. The promises: P37.

## The cause

The kernel refuses to link a file whose count it has taken to zero, and sends no request. Two waits guarded against that, and each gave up in silence after a second.
One raised the count of a file that keeps a name. The other held up lookups until the count of a file that the kernel had *mistaken* for the removed one was put right.

## The fix

One rule replaces both: no removal succeeds until the kernel counts at least two links for every living file that it may subtract from (`names::counts`).
If that is not so by the call's deadline, the removal gives `EIO`, and the kernel subtracts nothing. The name has gone then, as it may have after any `EIO`.

Lengthening the second wait was the other choice. By reading, every `mkdir` and `open` of a missing name on the node would then have waited for one starved remover. That wait is deleted.

## The cost

A removal whose name another node has given to a different file meanwhile takes one more turn of a worker, and needs the first file's lock.

## The test

`a_link_behind_a_stalled_removal_of_another_file_finds_its_own` in the simulator's scripts. No test reaches the `EIO`.
