+++
topic = "running"
+++

# Changes that land twice, late, or in the wrong place

**Three ways to destroy synced data were shown on real mounts, and closed.** A reader who had written none of the code started from an
earlier reader's suspicions. Each has a test in `crates/mount/tests/mounts` that failed before its fix.

## A write that the supervisor had failed could land later

Without a lease, the supervisor fails *all* calls when the *oldest* is 25 s old. A younger write that was parked in the daemon still had time
left. If the lease came back with no fencing, it went on waiting, got its lock, and overwrote what had been written and synced since its `EIO`.

The daemon now ends the deadline of every parked request when it hears of the refusal. Work that needs no more waiting still
finishes, but it has its lock by then, so no later write can have come before it.
The test is `a_write_that_the_supervisor_has_failed_does_not_land_later`.

## `O_CREAT | O_TRUNC` could empty a file twice

A create that finds another node's file empties it, and only then learns whether the kernel can safely be given its size. If not, the call
starts over and empties it again, along with whatever was written in between. A random race of 4,927 rounds never showed this, though it met a rival in
only 37. A volume with fixed delays did (`a_create_that_meets_a_rival_empties_it_only_once`).

The first fix started over *before* emptying anything, but only for a file that the kernel already had, since a second pass costs more and a whole farm
may race to make one file. The kernel can also learn of the file during the call, by another name, and the test showed that too once it tried.
So every such create now starts over first. [So does one in its second pass](bugs/create-empties-and-fails.md).

## `RWF_APPEND` overwrote other nodes' appends

The kernel sends such a write as an ordinary one at its own idea of the end. `/proc/TID/syscall` shows the flag, but reading it takes another
thread. So the mount first tries a write at the kernel's size as `WriteAt::ExpectedEnd`. The file system checks the size under the write's own lock, and
if the file ends there the flag makes no difference. Only otherwise, or if the file is hot, is `/proc` read. A write anywhere else is as before.
Asking for the size in a call of its own would have let another node append in between. An error in place of the look would have
failed honest writes at the same offset. The test is `a_write_that_asks_to_append_goes_to_the_true_end`.

With six writers on four nodes, 4,456 of 9,000 records survived before, and all do now. The first try took every offset between the ledger's floor and
ceiling for a possible end. The floor does not follow a run of writes, so overwriting them took 165 µs in place of 16. The mount now keeps the least size itself.

That look knew only `pwritev2`, and has [since been replaced](what-a-request-leaves-out.md).
