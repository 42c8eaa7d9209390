+++
topic = "files"
+++

# What `close` and appends confirm

**Conclusion.** `close` commits any change. A host answers early only just after a commit. An append of up to 1 MiB is one transaction. A swallowed error goes to one thread. No failure marks a handle.

Six bugs led here, each with a file in `bugs/`. An earlier attempt at them was lost with its commits. Its figures are quoted where they are known. Apart from those, only the options in bold were built.

## `close`

| Option | Result |
|---|---|
| A flag for each kind of change | The earlier attempt. A task went from 5.6 to 6.4 commits, and `hotdir` fell to 0.69 of its rate |
| Commit a create or a truncate at the last close only | The kernel does not say which that is, and no program waits for a release. So `echo >f` has two commits: the shell closes a copy before it writes |
| **Commit whatever the file has, if the handle could have changed it** | It needs one flag, for a create that cannot write, and a look at who closes an inherited handle. [Its cost](bugs/closed-truncate-comes-back.md#the-cost) |

## Early answers

| Option | Result |
|---|---|
| `close` waits for its appends' commit | Exact, but each line of a log that is opened for it would wait for the disk, as one in each task is |
| Trust a recent renewal of the lease | Renewals are too far apart for half a second, and one does not show that a commit would succeed |
| **Trust a commit for half a second, from when it was sent** | It adds no commit. An outage's first half second stays at risk |

## Whole appends

| Option | Result |
|---|---|
| Answer the first piece, and hold it until the last | If the rest never comes, or the write fails, bytes that were confirmed are lost. The earlier attempt then broke the handle, which bred five bugs |
| Hold the node's commit between pieces | The program sets that pace, so any user could stall every sync on the node |
| Give the journal the old size until the last piece | The last block's sum, and bytes that were inline, would have to be held back too |
| Mark the inode, and cut the file after a crash | A new format, and a repair wherever a size is read |
| **Copy the rest from the caller** | The file is always true. It does not serve [asynchronous calls](bugs/crash-tears-asynchronous-append.md) |

My wrong guess was that `/proc/PID/mem` would do for the copy. It reads guard pages too, so more would land than the kernel counts. `process_vm_readv` does not.

## True counts

| Option | Result |
|---|---|
| Break the handle | A killed appender poisons a handle that a shell shares |
| Take a hot file's lock for each later piece | It ends the doubt after a fencing, but not after a commit that ran out of time |
| Fail the next write of the process | The kernel's number for a table of descriptors can come again, for the next child of the same shell |
| **Fail the next write of the thread** | A program that goes on after a short count gets the error |

## False ends

The plan was to delete the looks in `hot::false_ends`, by having each refused append take its size back first. **They are still there.** A refusal by a quota or a full volume now tells no size, or takes it back, so plain use seldom reaches them.
But an append that finds its file shorter than it was told must still tell a failure from a truncate, and no option did that without waiting:

| Option | Against it |
|---|---|
| The host says whether a failed size stands | A call that runs out of time cannot take its size back first, and the host often changes just then. A host of 0.7.0 cannot say it, so the looks would stay for level 16. The earlier attempt failed appends beside a truncate there |
| Wait for a notice, in place of looking | A change that is given up and sent again makes the size true, and sends no notice |
| A host's refusal waits for the taking back | That ends the deferral, which the waiting sender holds |

So if a hot log's room goes between a trial and its change, an append in the next 100 ms can still give `EIO` after a second. It has written nothing.
