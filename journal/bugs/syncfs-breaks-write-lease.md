+++
status = "open"
class = "false-errors"
issue = "**The node itself breaks a write lease on a file that is mapped writable**: at a `syncfs`, and before Linux 6.16 at any fault. The holder gets `SIGIO`, and no store is lost. This needs `allow_file_leases`."
races = ["syncfs-breaks-write-lease"]
+++

# The daemon's own open breaks a write lease

## The cause

Every open breaks a write lease, even [one that watchers do not hear of](daemon-opens-mapped-file.md). The open then fails, and the daemon recalls the pages instead. It was so before opens were hidden too.

## Why it is no limit

It was listed under [`lease-two-holders`](lease-two-holders.md), whose proof is that a lease cannot be refused. But this gives no second holder, and at a `syncfs` the open can be left out, as that recall shows.

**Next:** look for the lease in `/proc/locks` first. That leaves only a lease which is taken between the look and the open. Nothing has been built.

## The test

[`syncfs-breaks-write-lease`](../../tests/bugs/answers/syncfs-breaks-write-lease.py) is expected to fail.
