+++
status = "open"
class = "false-errors"
issue = "**A call gives `EIO` before its 25 s** in an outage of over 5 s, or beside its user's other slow calls, if some thread has been blocked in the kernel for 25 s, or if its daemon is paused within about a second of another outage. It can also come up to 3 s early just after another slow call, and a long run of slow page faults can end in `SIGBUS`. Try again."
races = ["early-eio-in-outage", "new-call-inherits-age", "slow-faults-add-up"]
+++

# A call gives `EIO` before its 25 s

## How it shows

A call gives `EIO` before its 25 s in an outage of over 5 s, or beside its user's other slow calls, if some thread has been blocked in the kernel for 25 s, or if its daemon is paused within about a second of another outage. It can also come up to 3 s early just after another slow call, and a long run of slow page faults can end in `SIGBUS`. Try again.

## The cause

FUSE does not say when a call began or what a thread is queued for. So a call may be failed for one of the same user that only seems to be behind it, and an outage is given up early if any thread seems to have been queued until it is 25 s old.
Once a master has been given up, a request that waits for half a second for anything but the disk fails, since it may be waiting for that master at second hand.

The background is in [Outages and jams](../outages-and-jams.md).

### A second outage soon after the first

[An outside recorder](../promise-checks.md) met this case with the seed 56848333, in which no thread can have been blocked for 25 s. The store was out of reach from 2.9 to 7.9 s, and all of one node's slow calls had returned by 9.1 s.
Its daemon was paused at 10.9 s, and could not be fenced, since etcd was down. At 25.9 s its supervisor failed calls that were 15.0 s old. It had held them for 13.75 s, so it took the oldest to have begun at 0.9 s.

Two more runs of that seed, with the daemon's guesses logged, showed the cause. The first census after the outage comes at once, and finds threads that are just about to leave their queues.
One that then sends this daemon no request, such as a client of another mount, was taken to be queued until the next census, up to 3 s later. `Supervisor::cover` reads the guess once, and a paused daemon cannot correct it.

A census is now also taken half a second after the last old call has been answered, if any thread still seems queued. In one run, a guess of 8.5 s on two nodes was gone about a second after the outage.
By reading, that costs one more census after each spell of calls that took over 3 s, which is two a second at worst. A pause within that second still meets the old guess. The fix that is left to try for it is a census by the supervisor.

### A new call that follows a slow one

An independent tester of the promises found this. One user's read waited 2.8 s. Another user's read of another file began 50 ms later, and got `EIO` after 22.2 to 22.4 s, in three of three runs.
`Ages::asked` takes a call that comes within half a second of another's end to have been queued behind it, as far back as the last census.
Two fixes are left to try, and neither has been built: to believe that only of a thread that a census has found blocked, or to take a census as the slow call ends. The first would let a call that really was queued take 3 s longer.

### Page faults that add up

This was met while writing the test for [another bug](other-mounts-caller-fails-calls.md). A program whose faults each took 2.5 s died of `SIGBUS` after ten of them.
One `read` can send many requests for pages, and a fault's request looks no different. So up to 32 that follow each other closely count as one call.
One fix is left to try, and has not been built: a census could read whether the thread is in a system call at all. A program can block that read, so it would need a worker of its own.

## What was tried

Four of its cases are cured.

- Once the masters had been given up, any `fsync` that took half a second gave `EIO`, though it needed only the disk. The time that a call waits for a commit or for file data no longer counts.
  `a_sync_may_wait_for_the_disk_when_the_masters_have_been_given_up` in `crates/sim/tests/scripts/outages.rs` gets `EIO` without this. By reading, any other wait now gets between 0.4 and 0.65 s, in place of 0.5 s.
- A suspended job [is no longer taken for a queued call](short-waits-make-long-queue.md). No real freezer was tried.
- [No call is failed for another user's](reader-fails-others-calls.md).
- No walk is failed after 17 s.

A build that gave an outage up early only for a call in the kernel, and not for one in the daemon, passed 800 seeds. It was not kept, since no test could tell it from the old one: such a call is failed by itself first.

What is left needs the object that a thread waits for, and `/proc` gives only the function. Giving up on the census was [tried, and let calls outlast 30 s](../outages-and-jams.md).
One partial fix is left to try: counting only threads whose whole stack shows work on files. That would cure the script, but not a thread that is queued on another mount, and a program can block a read of its stack.

## Attempts to break the extra census

The simulator's `waits` and `queues` passed 2,150 fresh seeds each, and the tests of mounts and `long-queue-outlasts-deadline` passed. The rest between censuses still applies to it.
By reading, it leaves two gaps. It is put off for as long as old calls keep ending less than half a second apart, and the regular census then does the work.
And it can come a quarter of a second after a regular one, which halves the time for which a thread that has just left its queue is remembered. Neither was seen to do harm.

## The test

[`early-eio-in-outage`](../../tests/bugs/wrong/early-eio-in-outage.py) is expected to fail, and so are [`new-call-inherits-age`](../../tests/bugs/wrong/new-call-inherits-age.py) and [`slow-faults-add-up`](../../tests/bugs/wrong/slow-faults-add-up.py). In `session::ages`, `a_queue_is_looked_at_again_once_the_old_call_ahead_of_it_has_ended` fails without the extra census. No test pauses a daemon within the second that is left.
