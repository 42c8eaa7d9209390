# Other nodes can wait a little over 10 s for a hung node

**This bug is open.**

## How it shows

Under the audit's `hang-daemon`, another node waits for 7.2 to 9.8 s, and once waited for 10.07 s. One failure may cost 10 s. `make test` has no such fault with that limit.

## The cause

A node counts as hung once a recall has stood still for 3 s. Until then it sends excuses once a second, and each `Working` gives it 4 s more. The master's tick adds up to 0.5 s, and the lease and the replay 2.1 s.

A trace of one such fault showed `Working` for every lock that was called back, at about 2 s and again at 3 s. By reading, a long job excuses all of a node's locks, and `tell_own_kernel` is a long job that waits for the hung threads.

## What was tried

Only the trace. A node that drops the excuse of a long job sooner would still have that of waiting for a lock, which gives 3 s, so that would gain a second. It could get a healthy node fenced whose recall a user has slowed down.

## The test

None yet. `audit run pauses --faults hang-daemon` shows it now and then.
