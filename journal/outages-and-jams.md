+++
topic = "locks"
+++

# Outages and jams

**When a master or the disk has been silent for as long as a call may wait, no call waits for it until it is back. Without such an
outage, a call is failed for another's sake only if both are one user's, whose calls have been slow for 11 s.** Both conditions are facts that the daemon
measures. With them, 0 of 4,000 seeds of a new and harsher simulation break the 30 s or fail a bystander, where 98 of 1,500 did.

## The problem

A rename took 37.9 s while all masters were away. [One deadline](one-deadline.md) had bounded calls by guessing, from `/proc`, which
thread was old and which request it was queued behind. The kernel lets young calls overtake old ones, so each guess needed another.
And any program can make a thread look old, so the same guesses let it fail other users' calls.

No test saw the long call because the simulator's `waits` has at most 11 programs on a node, and only two kinds of outage. The new
`queues` has up to 39. It adds paused masters, one master lost together with etcd, stalled flushes, and a disk that is 20 to 400 ms
away, alone or just before the outage. A bystander syncs a file of its own while the masters are away, and all calls must work 5 s
after the outage. On the old code 64 seeds had a call of over 30 s, 13 of them renames, and in 34 the bystander got `EIO`.

## The rules

1. **An outage has one deadline** (`session::outages`). It passes after 25 s of silence, or after 5 s if some call is 25 s old by
   then. From then on a call that would wait for a lock at the lost master fails at once, and any other wait but one for the disk gets about 0.5 s, or all get 20 ms if
   it is the disk that is silent. So the kernel's queues drain in whatever order they are in, and no age needs to be right.
2. **A guess needs a jam** (`session::jams`). A user is in one when, for 11 s, no 3 s have passed without one of their requests having
   waited for a second. Only then may their requests be failed for an overdue call, [which must be their own](bugs/reader-fails-others-calls.md).
3. **The supervisor holds calls for at least 3 s**, however old the oldest is said to be, so a poser cannot expose a restart of the store.

The rules for who may be behind whom are gone. One guess remains: an overdue call is behind the requests about the inode that it last
asked about, and if a census still finds it blocked at 27 s, it may be behind any slow request.

## What was tried

| Design | Seeds of `queues` that failed |
|---|---|
| The old code | 98 of 1,500 |
| Rule 1, and no call failed for another until it is itself 11 s old | 138 of 1,500. About 50 were the model's fault: its disk hid a stalled flush. Most others were writes that waited for a page behind a young fault. |
| Rule 1, and jams counted for each inode | 24 of 1,500, nearly all renames, whose queue spans many directories |
| Jams counted for each user | 5 of 3,000, all with a slow disk and then an outage |
| The outage's deadline follows the oldest call, queued ones included, and an outage is 11 s of silence | 2 of 4,000 |
| An outage is 5 s of silence | 0 of 4,000 |

These were only reasoned about.

- *Give every call 14 s, and fail none for another.* One queue then fits in 30 s with no guess at all. But a rename has three queues,
  and outages of 14 to 25 s, which calls now ride out, would kill render jobs.
- *Fail every waiting call for a moment when one runs out.* That is what the first design did, to the cost of its neighbours.
- *Protect a call until it is 11 s old.* Ages are guesses too. A loop of quick calls can look that old, and would be exposed.

I also let any thread that had been blocked for 27 s count as overtaken. The simulator liked that, but two tests on real mounts failed: a node
sees the queued threads of every other mount on its machine. A thread must have asked us, or have moved between queues, as before.

My first wrong guess was that rule 1 would do alone. It covers outages, but a slow farm has no silence to measure.

## What fresh seeds then found

After other work on names had been merged, 2 of 2,500 new seeds failed.

- A walk waited 2 s at each step for a directory to be moved, with no regard for its deadline. Such waits now end with the call.
- After an `rmdir` had failed in an outage, walks were held back until its name had been expired, for up to 25 s. The expiry was queued behind a rename
  that was itself held back, so that rename got `EIO` 22 s after the masters were back. Walks are now held back only for the name's own timeout.

## What is left

- On a farm that is slow with no outage, the 30 s still rest on ages. In the last 2,500 seeds there was one miss (31496, with the disk 195 ms away).
  A fault was given its page seven times and lost it each time before it could use it. After four alike, `ages` takes such reads for a loop, and starts the call afresh.
  [Later seeds were traced](bugs/slow-disk-outlasts-deadline.md) to other causes, which are mended.
- A user who is in a jam can lose a slow call that was not really in the way, since FUSE does not tell what a thread is queued for.
- `docs/semantics.md` was at first reworded to allow these errors. A second reader objected, and the promise is as it was. They are known bugs.
- Writeback is never hurried, since it would lose data. One that is held up is answered, and goes on [in a backlog](bugs/writebacks-wait-in-turn.md).
