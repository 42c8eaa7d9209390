+++
topic = "fencing"
+++

# A lost lock ends its holder

The rule by openers and descent, and the sparing of children, have since been [replaced](finding-holders-exactly.md).

## The problem

A node's locks go to others when it is fenced or its daemon dies, and its programs go on. Nothing says what a lock guards, so to break the locked handle is not enough:
[SQLite spoiled the next holder's journal](bugs/fenced-sqlite-spoils-journal.md) through a path. Six modules, 982 lines, then tried to refuse each later change of a holder. They looked at every caller for as long as a lock was lost,
and each repair of a guess brought a new escape or a new false `EIO`. Of eleven kinds of holder, three still overwrote the new holder's synced data after a fencing, and seven after a restart.

## The decision

On one machine a program loses a lock only by dying, so it dies here too. The node searches once, after its purge and before it joins again. After a restart the next daemon does so before it mounts, from a list in `/run`.
A fencing that loses nothing causes no search. A file is known by its mount's device and its inode, so the users of other mounts on the machine are never meant.

| What was lost | Who is killed | Exact? |
|---|---|---|
| An `fcntl` lock | The process that the request named, if it still has the file. `fork` does not pass such a lock on | Yes |
| A `flock` or a description's lock | Those who have the file, by a descriptor or a mapping, in that handle's access mode | Yes, if the node has no other handle of that file in that mode |
| The same, beside such a handle | Those who opened or locked the lost handle, and their children who were born after that open, unless their own opens explain all their descriptors | No: see below |
| Stores to a mapping | Those who have that file mapped shared and writable | It cannot tell which of them stored |
| A running program's bytes | Those who have that file mapped executable | Yes |

A description's lock counts only against processes of the user who took it, unless that was root, and against the taker itself. Otherwise a job could end its launcher by locking the log that it was handed.
Nobody dies for descent alone. So the command of `flock -o` goes on, as it would on one machine if `flock` were killed.

## The options

| Design | Result |
|---|---|
| Refuse each change of a holder | The old way. Ten of 22 cases escaped |
| A new FUSE connection for each incarnation | A restart is that already, and seven of eleven holders escaped, since their paths lead into the new mount |
| Kill whoever has a locked file open in the same mode, with all descendants (`5abb39f0`) | No holder escaped, under five faults. But any user could lock a file that they could read, and so have root's shells killed |
| The same, but only the locker's user (`db4a39f5`) | That user's readers and waiters still died, and everybody's if root had locked |
| Go by handles and their openers (chosen) | Under each of five faults, all 26 holders died and all 21 bystanders lived |
| Ask the kernel which description a descriptor is | Not built. See below |

**We hoped that the kernel could name a description's holders.** `fdinfo` lists the locks of a description, but only those that the kernel keeps, and it keeps none that FUSE has passed on.
A copy of each suspect's descriptor, by `pidfd_getfd`, would name its handle in any request through it. That is exact for descriptors after a fencing, but a dead mount sends no request, and a mapping has no descriptor. `kcmp` says which descriptors are the same,
but not which is the locked one once its opener has ended. To mark the description at each lock, with `F_SETSIG`, would last through a crash, but costs a look and a round trip for every lock and unlock, and changes the program's own file.
Each is also one more way of reaching into another process, which we had decided against.

## Where it errs

Only when the locked handle has a twin: another handle of the same file, on the same node, in the same mode. A descriptor is then put down to the nearest of the process and its ancestors that had opened such a handle in time.
If none has, the process is an orphan or was sent the descriptor. It is killed, unless the lock's opener or taker is still alive, so that its family could have been traced, and the process has opened a twin itself or a twin's opener has ended. [A waiter's handle](bugs/ended-waiter-spares-holder.md) does not count as such a twin.
So [a reader can die](bugs/reader-is-taken-for-holder.md), and [a holder can live](bugs/holder-is-taken-for-reader.md). Those files list the cases, and what no search sees at all. A survivor's handle is still broken.

After a restart, another mount may have been given the dead one's number, if nobody had a file open there any more. [That mount empties the old list](bugs/bound-mount-spares-holders.md).

## The bound

A look at a process can block, so each is a job of its own. The search stops waiting when no look has ended for a second, or after five in all, and the node then serves.
Until a process has been judged, its opens and changes give `EIO`, and it is killed as soon as its look ends. It can store to a cached page meanwhile, and a child that it forks then is missed.
To kill the unseen would end innocent programs, and to wait for them would let any user keep the node out. With two looks held for good, the node was back in 2.1 s.

We expected a process in the middle of an `exec`, closing a file of the mount, to block its look. On Linux 7.3 it did not, so the test holds the daemon's `statx` instead.

A killed thread's request may still be waiting. It is refused only while that thread has `SIGKILL` pending, [ours or its process's own](bugs/ending-holders-write-lands.md). The first version went by the number until the next sweep, and so could refuse its next owner.

## A running program

The first version (`a6906774`) compared the time of writing. That killed a program whose file had only been touched, and missed an overwrite that put the time back. The time of change moves with a `chmod` too, and to hash each program at its `exec` would read all of it.
So an inode now has a version of its contents, in a field that only slot inodes used. It follows the clock, since a count that a crash had undone could be reached again by another node's write.

A program also dies if a writer still has its file open a second after the rejoin, since nothing could stop the write, or if the file has been removed and freed. A new version is [committed before the first overwrite](bugs/crashed-writer-changes-program.md), so a writer's crash hides nothing. [A file that is out of reach](bugs/unreachable-program-runs-new-bytes.md) gives out no page until its program has been judged.

## The cost

An open reads the clock. A lock and its unlock each write 48 bytes to `/run`, as before. Once a description of a file has been locked, so does each open and each last close of that file, for as long as it stays open on that node.

## How it is tested

Only on real mounts, and by unit tests of the rule. The simulator's kill does nothing: its programs take no locks and run no files, and its seeded runs end them all at a fencing anyway.
Eight workers took turns at one `flock`, beside six loops of shells that opened the file in the same mode, and 1,000 idle processes. Each of eight fencings killed just the worker whose turn it was.
The search took 44 to 107 ms on four cores, in a build that is not optimised in full. The first version, with one thread and 20 files for each process, took 1.2 s.
The audit blames any kill of a client that had neither a lock nor a writable mapping.

## What failed on the way

A clean stop closed every handle, and so struck the twins off the list. The next daemon then took nine of the 21 bystanders for holders.

## A second reader's check

Beside the bugs linked above, and [a needless kill](bugs/synced-stores-kill-mapper.md), real programs behaved as described: `make -j` with four recipes under one `flock`, `tail -f` of the lock file, idle `sqlite3` shells, and programs with a shared library on the volume, touched from either node.
Only the recipe that had the lock died, and the shell whose database was in WAL mode, where an idle connection holds a read lock.

To spare a mapper that has stored nothing would need to know who stored. A store to a page that another process has brought in causes no request, so no exact rule was found.

Each case of the ten scripts that `lost-lock-ends-its-holders` replaced is in it:

| Old script | Cases |
|---|---|
| `relock-unlists-holder` | `relocked` |
| `restart-stops-only-holders` | `record`, `whole`, `description`, `partly_unlocked`, `beside_a_close`, and the bystanders that undid or closed a lock. Its reader and its launcher of a locker are now holders, rightly |
| `jailed-holder-escapes-lost-lock`, `polled-lock-frees-daemon`, `watching-supervisor-frees-daemon`, `daemon-escapes-lost-lock` | `jailed`, `polled` with `poller`, `adopted`, `daemon` |
| `hidden-holder-goes-on` | `jailed`, `first_of_two`, `heir_of_the_headless`, `storing_daemon` |
| `lost-lock-leaves-some-mappings` | `storing` |
| `lost-lock-file-guards-nothing`, `restart-spares-holders-helpers` | `shell`, `orphan`, `command`, `reading_shell` |

Two cases are reversed by the decision: the command of `flock -o`, and a child that has closed the descriptor, used to be refused and now go on.
The other rewritten tests are as strict as the decided behaviour allows, now that [one has been mended](bugs/close-after-fencing-keeps-locks.md#since-then).
The audit's judge is stricter than before, but counts a waiter as a holder, so only the scripts show that waiters live.
