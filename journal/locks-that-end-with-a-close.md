+++
topic = "running"
about = "with `ETXTBSY`"
+++

# Locks that end with a close

**No node is refused a lock until the holder's node has dealt with the closes that are waiting there. `ETXTBSY` now holds across the cluster, as one more
such lock.**

## A lock outlived its `close`

A `flock` or an open file description lock ends with the last reference to its description. The kernel reports that with a `RELEASE`, and does not wait for
the answer. So a program could close a file, tell another node to go ahead, and have that node refused. The one test of such a close waited for the lock to come free.

| Option | Verdict |
|---|---|
| Unlock at the flush, which `close` does wait for | A flush comes for every duplicate, and does not say which is the last. The end of a mapping sends none. |
| Wait a little before refusing | It slows every refusal, and is still wrong when the holder's node is slow. |
| Ask the holder's node before refusing | Built. |

The master names the node that is in the way. That node [closes a handle of its own](bugs/close-behind-reads-keeps-lock.md), whose release comes after every `RELEASE` in the kernel's
queue, and then sends one request to the master, which comes after its unlocks. The asker then tries again. `F_GETLK` does the same. A refusal now takes five round trips and not one.
A lock that is granted, or waited for, costs what it did.

The asker [waits until its call's deadline](bugs/ofd-lock-outlives-close.md), and the holder's node for the reads ahead that hold a `RELEASE` back.

`a_lock_is_free_once_its_file_has_been_closed` stops the holder's daemon for 100 ms, just as the lock's last reference goes.

## `ETXTBSY`

The kernel marks the open that `execve` makes, and keeps that handle for as long as the program runs. `session::programs` takes a record lock for it, and one that
conflicts with it for each file that is open for writing. The section above is what makes this usable: without it, a program that one node has just built would often be busy on the next.

| Option | Verdict |
|---|---|
| Every open for writing waits for a master | That adds about four round trips to each task of the main job, and [fails while the masters are away](bugs/open-for-writing-needs-master.md). |
| Every one tells a master, but waits only if the file has ever been executable | Built. |
| A node that runs a file tells all the others | Each `execve` would wait for the slowest of 96 nodes. |
| Only files with an execute bit are claimed for writing | It was built first, and [missed files whose mode changed](bugs/running-program-opened-for-writing.md). |

So an `execve` from the volume costs one round trip to a master, unless the program is running on that node already. The same goes for opening such a file for writing.
A fencing takes the locks, and the node takes them again when it is back. It does not break the handles, as it does for a program's own locks, since that would kill every running program.

A dynamic loader is [not kept from writers](bugs/mapped-loader-gives-etxtbsy.md) once it has been opened.
