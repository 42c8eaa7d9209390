+++
topic = "kernel"
+++

# Notice of a truncate

**Conclusion.** We tell the kernel that every file has capabilities. It then asks us to remove them before each truncate, under its
lock on the file. That request is the notice on which we recall the file's writable pages (`cache::truncates`). No page is ever dirty
during a truncate, so `EBUSY` is gone, with the code that let a truncate overtake a demote or give up on one.

## The problem

While a change of size is unanswered, the kernel writes none of that file's pages back. Shrinking a hot file needs every node's pages,
this one's too. So a truncate that meets a dirty page waits for a recall that waits for the truncate.

The first cure took the kernel's *question* about capabilities as notice. But that comes before the kernel's lock, and any program can
ask it. So we looked the caller up in `/proc`, told only truncaters yes, and let every notice lapse on a timer. Each gap in that
inference was a way to `EBUSY`: a starved caller, `io_uring`, a 32-bit program, another process namespace, a file that was opened for
mapping after the question, and a node that was fenced between the question and the truncate. The races gave it for `O_TRUNC` too.

No test saw the class, because the simulator's judge accepted `EBUSY` whenever there was a dirty page.

## Options

Only the last was built. The others were reasoned about, with the kernel's source.

| Option | Against it |
|---|---|
| Copy the dirty pages out with `FUSE_NOTIFY_RETRIEVE` | That saves the stores, but the page stays in the cache. One that is already queued for writeback also stays mapped, so loads would be stale. |
| Answer first, and truncate afterwards | The caller could return and tell another node, which would still see the old size. Errors could not be reported. |
| Shrink without leaving the deferred mode | Two nodes that shrink at once, each with dirty pages in the other's range, still wait for each other. |
| Have the kernel repeat the call | It repeats only calls on a path, and only once. |
| Say yes to the first question, and take the second as notice | It saves one request. But the two look the same, so we would have to guess for a thread that we cannot see, or whose `chown` has just failed. |
| **Always say yes, and take the removal as notice** | One more request than before for a truncate of a mapped file, and two more for other truncates |

The wrong guess behind the look at `/proc` was that a program would see our yes. It does not. For a program's `getxattr`, the kernel
asks for the length and then for the value, even if the program offered no room, and it passes on the second answer.

## What follows from it

- **A notice needs no timer.** It ends with the next request that needs the kernel's lock, which is nearly always the truncate. If the
  caller was killed, a request of our own ends it. A starved caller holds up this node's faults on that file, and no other node.
  That goes on until it has run after our answer, since the kernel resumes writeback only then.
- **It outlives a fencing**, since it belongs to the record of the kernel's caches and not to an incarnation.
- **A truncate with no notice is [the kernel's own](the-kernels-own-truncate.md)**, so the separate record of questions has gone too.
- **A `chown` and a `fallocate` give notice as well**, and so recall the writable pages, as they did before. The kernel follows the
  removal for a `fallocate` with a change of no attribute. That is three more requests, and one more change to the inode.

## What it costs

The main job's truncate is of a file that is open for mapping. It made two requests before the truncate itself, and woke a thread to
read `/proc`. It now makes three, all answered at once from memory, and reads nothing. It also waits for a demote that is under way,
as other calls do, where it used to go ahead of it. Neither was timed.
