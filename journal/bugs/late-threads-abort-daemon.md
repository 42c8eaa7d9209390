+++
status = "fixed"
+++

# Late threads overflowed the daemon's stack

## How it showed

Forty threads of niceness 19 each looked a name up and then computed on a busy core, while another node kept changing the directory. The daemon
aborted within seconds.

## The cause

Each recall guarded the directory once more for each late thread, and each guard was a future that contained the one before. Waking the chain took
a frame of the stack for each link. Recalls of one inode were chained in the same way.

## The fix

`cache::guards::start_guard` runs each piece of work as a task of its own, and hands out only the end of a channel. An answer now has one guard,
however many recalls meet it.

## The test

`tests/bugs/users/late-threads-abort-daemon.py`. A unit test in `cache/guards.rs` ends a chain of 100,000.

## The cost

By reading, a guard ends one turn of the event loop later.
