+++
topic = "speed"
about = "appends that are answered before their commit"
+++

# A tail with each answer

**Conclusion.** A host answers a short append before its commit. The answer carries every append that is not yet committed, the log's *tail*, and the sender keeps that until it is durable.
A new host collects the tails before any other work. So a live node's line stays at its offset whoever dies, the log gets no hole, and the disk's format is unchanged. The code is in `fs::hot::tails`.

## The problem

Each frame's log gets an append about every 40 ms, so no two shared a commit. With the shared log, appends caused 1.7 commits for each task on 12 nodes, and each task waited for two.

An unsafe imitation, which just left the commit out, took turns with the real thing. These are release builds on 12 nodes at 120 tasks/s, on a machine with a load of over 100.

| For a task | After the commit | Before it |
|---|---|---|
| Write requests to the store | 9.3, 9.6, 9.5 | 7.6, 7.9, 7.8 |
| Places written | 21.8, 22.2, 22.3 | 18.4, 18.0, 18.0 |
| Processor time of the nodes and the store, over the load's own | 4.80, 4.76, 4.85 | 4.30, 4.54, 4.65 |
| p99 of the two appends, ms | 26, 26, 29 | 7, 11, 13 |

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Group commits only | The figures above |
| Claims, as for names: the sender's own journal holds the append | Each reader would recall every appender, and enrolling costs a commit for each node and log |
| Each sender keeps its own appends, and a new host replays them | If the host and one sender die, or one answer is lost, there is a gap. Closing it moves lines whose positions have been given. Leaving it is a hole. Dropping what follows loses a live node's data |
| **Each sender keeps the whole tail up to its own line** | An answer has up to 16 appends and 4 KiB |

I had designed the third, and nearly gave early answers up for its gaps. It also lets a size that kernels already have shrink. With whole tails, any node that has been given a size can restore it.

## How it works

- **No mark on the disk is needed.** A new host already called every holder of the deferred lock, to tell it the size. Now it asks for their tails first. No other mode is granted until each holder has had its tail committed.
- **The seventeenth append waits for a commit**, and so does a group of more than four, and any append while a node has the log open to read. A saturated log thus falls back on group commits by itself. [All three have since changed](telling-readers-first.md).
- **An appender's open gets the tail too**, since its kernel needs the size. A `stat`, a read, a telling and a sync all commit first, so what has been seen is never undone.
- **The host commits within 500 ms**, and says so in a message that has no answer. A keeper that hears nothing for 2 s asks, and so finds a new host if it must.
- **The new host takes no page locks** to put a tail back. Their holders may be waiting for it, and none can have those pages, since a fill would have committed the tail.

## What it gave

Opening, appending 128 bytes and closing, at random moments on 24 nodes. One run each, of a build without link-time optimisation. Write requests include the renewals of leases, which are about 50 a second.

| Appends a second | Calls for each | Write requests for each |
|---|---|---|
| 25 | 2.2 | 2.2 |
| 200 | 2.3 | 0.64 |
| 1,500 | 0.95 | 0.09 |

A second run, once sizes were no longer raised on the event loop for open files, had 2.3, 2.8 and 0.97 calls, and 2.3, 0.82 and 0.10 write requests.

## What it costs

- An unsynced append to a hot log can now be lost if its node dies together with the host and all later appenders. Its node counts it as at risk for up to half a second, so a fencing then fails its handle, even if the host has it.
- An append with `O_SYNC` is two calls.
- A change of host makes one more call to each holder.

## The tests

`hot::tails::checks` runs three nodes through every order of events, with deaths and lost answers at each step: 810,698 states. It fails if a report does not void the answer in flight.
It leaves out a live host's handover, and appenders' opens. The simulator's stories in `tails`, and `early-append-dies-with-its-host` on real mounts, kill hosts that have tails.
With the putting back taken out, 80 seeds of the `files` scenario still passed, since its logs are read and synced too often. So one story appends to a log that nobody reads under random faults, and it passed 400 seeds.

`late_writes::an_append_that_fails_during_its_commit_is_seen_at_once_or_never` appended one byte to a stalled disk, which now succeeds. It appends 8 KiB instead, and shows [its bug](bugs/failed-write-is-seen-late.md) as before.
