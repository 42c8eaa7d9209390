+++
topic = "speed"
+++

# Round trips on separate machines

**The problem.** On one machine a round trip costs processor time, and we had been saving that. Between machines it
costs 1 to 2 ms of waiting, and a task makes its round trips one after another. Nobody had counted them.

## Counting

The store, three masters, three members of etcd and 16 nodes each had a machine. The round trip between all of them was
raised to 20 ms, so that nothing else mattered, and a copy of the load timed every system call of `render`. A call's time
over 20 ms is its count, queues included. Each run was 20 s at 32 tasks a second on a new library of 1,024 textures, so most
reads were a node's first. `54da856` and `0c6827b` took turns, three times.

| For each task | Before | After | What is left |
|---|---|---|---|
| Looking for shaders | 4.1, 4.0, 3.8 | 0.8, 1.0, 0.5 | |
| Opening textures | 14.7, 15.4, 14.8 | 4.4, 4.6, 4.3 | The first miss in each of 64 directories |
| Reading them | 6.7, 6.8, 6.7 | 6.7, 6.7, 6.7 | One for each read that is not cached |
| Opening the frame, and `fstat` | 5.6, 5.6, 5.0 | 5.2, 5.4, 5.5 | Three questions about attributes; a first use |
| Page faults | 4.3, 4.2, 3.9 | 3.2, 3.6, 3.6 | Two, and more if a neighbour has the pages |
| `msync` | 4.0, 3.8, 3.6 | 4.2, 3.9, 3.9 | The host, its data, its record, and the commit before |
| Creating and renaming the output | 16.6, 14.9, 17.1 | 17.5, 16.9, 15.0 | About half is the queue for the kernel's lock on the directory |
| Its `fsync` | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 | One, and the commit before |
| Opening two logs | 4.9, 5.1, 4.8 | 4.3, 4.3, 4.6 | Three questions about attributes; a first use |
| Appending to them | 6.5, 5.6, 5.9 | 5.6, 5.9, 5.5 | For each: the host, its record, and the commit before |
| **All**, with the occasional review | **71.5, 68.5, 69.4** | **56.0, 55.6, 53.9** | |

No process got as far as deleting an output, which would add several. Closing costs none.

I had expected the hot files to be the bulk. The largest part was opening files that nobody was changing, and that is where
nearly all of the gain is. The gains in opening hot files are within the noise at 16 nodes, where a node uses each frame 16 times.

On the network as it was, at 160 tasks a second, the same two commits took turns four times. The p50 was 102, 105, 108 and 122 ms
before, and 80, 80, 90 and 96 after; the p99 549, 421, 446 and 460 before, and 342, 313, 408 and 332 after. Four earlier pairs, in which a host
still waited for every commit, were less clear: the p50 was lower in three and level in one, and the p99 higher in one.

## What was built

Most of these spend a message to save a wait, which is the wrong way round for 96 nodes on one machine. So a node uses them
only if it is *far*: its quickest read of a block took 250 µs or more. A minimum, unlike a mean, does not rise with the load.

| Change | Why |
|---|---|
| A small directory's inodes are fetched at the first miss, not the tenth | A miss is two round trips, and so is a batch |
| A writer that has left a lock idle for a second shares it for the asking | See below |
| The host is asked where pages are while the master is asked for their locks. It is asked again beside the read, unless they had no holes | Three in a row become two |
| A host says where pages are without waiting for a commit of other pages (near or far) | A busy frame nearly always has one under way |
| A deferred grant names the host (near or far) | One fewer at a hot file's first use |
| A hot file's name is confirmed in the background | Its second use asked the directory's host again |

**Fetching sooner gained little by itself:** opening textures went from 13.0 to 11.1, in one run each. The node that wrote
the library still had every lock, so the tries failed, and each file's first reader waited for a callback and a write in place.
Queueing for those locks would have taken them from a writer that was still at work, and two such handoffs turn a file hot.
So the master passes on a plea, which only an idle writer heeds, and the reader tries again a few round trips later.

**A stale read that I nearly landed.** Asking the host *after* the locks had come did a second job, which nothing said: it made
the host commit what a dead writer had sent it. With the question asked early, a reader could cache the page from the disk, and the
dead node's write would then land under it. 700 seeds of the simulator did not find that. I saw it while changing the wait for
the commit, and `a_page_whose_writer_dies_before_its_commit_is_not_cached_as_it_was` showed it at once. An early answer is now
thrown away if a member has died since it was asked for.

## What did not help

On the network as it was, 16 nodes at 160 tasks a second, two runs each.

| Tried | Result |
|---|---|
| Commits of up to 160 KiB in one step, with their data copied into the record | `msync` 7.8 and 7.1 ms, against 8.4 and 9.6. Not kept: 2% of a task, for twice a tile's bytes on the store's one link |
| TCP's CUBIC in place of BBR, whose pacing I suspected | A texture's read and `msync` took as long |

Reasoned about, and not built:

- **Answering the kernel's question about permissions from the lookup just before it.** Three round trips a task. But we cannot
  tell it from an `fstat` in the next system call, which would be stale.
- **A hot file's attributes in its directory's answer.** They would be good if the grant named the same host and tenure. It saves one
  round trip at a first use, and only if the directory's host happens to know the file.
- **Several appends of one node in one message.** The kernel lets only one at a time into a file, so a node appends once in 3 to 5 ms
  however many processes it has.
- **Two commits in flight.** The wait for the commit before is half a round trip or more, five or six times a task. But a replay takes a good
  record after a bad one for rot, and one commit at a time is what keeps two writes of a block from racing. This is the next thing to try.

## At 48 and 96 nodes

The [earlier measurements](earlier-measurements.md#on-separate-machines-at-820beb8) have the figures. The job stopped at about 730 tasks a second at both sizes.

With one core for each node, and before the output directory lost its two commits, 48 nodes did 474 at saturation, and 646 of an offered 1,000. The busiest node was over 80% busy, so
I blamed the directory's host, and gave the nodes two cores. In the runs of `render` no node then passed 71%, and it got little further. What had grown was the time of anything
that touches the store: on 96 nodes at 500 a second an `fsync` took 11 ms, while a question to a host still took 2. A bare round trip to the store's machine doubles under that load,
so the tunnel is at least part of it. How much is the store's own was not separated.

Overload shows as a queue for the kernel's lock on the output directory. Whatever is done under that lock bounds a node's rate, whatever the number of its processes:
16 nodes, with the store far from busy, did 15 to 19 tasks a second each at saturation, and the peak needs 21.

The steps of `docs/deployment.md` worked as written, from the package to a line in fstab. These machines had no systemd running, so the units were not tried,
and etcd's binary was copied over, not installed.
