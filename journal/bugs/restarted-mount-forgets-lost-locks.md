+++
status = "fixed"
+++

# A program that had lost its lock with its daemon spoiled the next holder's data

## How it showed

A program was in a SQLite transaction when its node's daemon was killed, or stopped, and started again. A program on another node took the locks and began its own. The first then opened the
rollback journal by its path, which led into the new mount, and wrote to it. The other's `ROLLBACK` left 3,276 of 5,000 rows changed for good.
An independent tester of [the fix for fencings](fenced-sqlite-spoils-journal.md) found it.

## The cause

Only the daemon's memory knew who held locks. After a restart the holder's descriptors gave `ENOTCONN`, but its paths worked, and nothing stopped it.

## The fix

`session::holder_list` keeps each process that has taken a write lock in a file in `/run/glockworks`, from before the reply until it holds nothing on that file.
The next daemon at that mount point reads the list, and keeps it for its own successor. `session::former_holders` then gives `EIO` for each change by a listed process,
for as long as that has a descriptor for the file that it had locked on the dead mount. A process is known by its number and its start, and a file by its device and inode. The log names the processes.

Nothing is inferred from descent or from users, and only a listed process waits for a worker, which looks at that process alone.

## The test

`tests/bugs/lost/restarted-mount-forgets-lost-locks.py` has a crash, a stop, and one after the other.
`restart-stops-only-holders.py` has five kinds of holder, and eight programs that must not be refused.

## The cost

A program that held a write lock when its daemon ended can change nothing on the new mount until it closes its old descriptors of that file. An unlock is not enough, since a dead mount hears none.
That includes a program that had turned its write lock into a read lock.

A holder's first write lock on a file, and its last unlock, each cost the event loop a write of 32 bytes to `/run`, which no user can block. If that write fails, the lock is still granted and the log says so.
A `flock` and its unlock took 352 µs in place of 319 µs, in one comparison on a busy machine with `/run` on a disk.
While a former holder is listed, the loop also asks `/proc` for the process of each thread that makes changes, once a second. No format of the volume or protocol changed.

[A holder's helpers and mappings](restart-spares-holders-helpers.md) still escape.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script's first program is now a child, which must be killed, and the database must be as whole as before.
[`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) replaces `restart-stops-only-holders`. Two of that one's bystanders are holders now: one with a read lock, and one whose child has locked their shared description.
