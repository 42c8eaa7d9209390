+++
status = "open"
class = "lost-data"
issue = "**On a dead mount, only the first `syncfs` through each handle fails** before Linux 6.18, as on a local disk that has failed. Believe the first error, and give each process a handle of its own."
guests = ["dead-handle/6.1", "dead-handle/6.12"]
+++

# A dead mount fails one `syncfs` for each handle

## How it shows

A daemon dies. `syncfs` through a handle that was open fails, and the next through that same handle gives 0, even from another process that shares it. No new handle can be opened, and every other call fails.

## The cause

Those kernels ask the daemon nothing, and tell each handle once of a failed writeback. A dead mount can have no more of those.

## What was considered

A process could stay behind to fail [the bell's](../a-bell-for-sync.md) rings for as long as the dead mount lasts. But overlapping calls share a ring's one error, and that process can be killed too.
