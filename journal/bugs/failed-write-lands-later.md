+++
status = "fixed"
about = "a write to a hot file reached its host, and took effect, after it had given `EIO`"
+++

# A write to a hot file took effect after it had given `EIO`

## How it showed

In the simulator, a write to a hot file gave `EIO` while its node could not reach the host. When the link came back, it changed the file.

## The cause

A request could lie in a connection for longer than its call lasted, and the host did whatever arrived. A write at an offset also stayed in its node's outbox, which never gave up.

## The fix

Each request names the moment by which it must be done, in the host's own clock (`fs::hosting::clocks`). The host checks that within the transaction, for changes of names and attributes too.
The sender works the moment out from the time in the host's latest answer, so no clocks need agree. It is the call's deadline, or the end of the 4 s for which the sender waits for an answer.

The outbox drops a write as soon as its call has failed. If it had been sent, the node first ends the host's tenure, as for any lost answer, and then sends the rest of the batch again.

## The test

The simulator's `late_writes::a_write_that_reaches_its_host_after_it_has_failed_changes_nothing`.

## The cost

Calls to a host and their answers each have one more field. By reading, a change is refused and sent again if its node has had no answer from that host for a quarter of an hour, which costs a round trip.
A host that takes over 4 s to reach a change now leaves it to the caller, which was taking over by then anyway.

## What is left

[A write that the host has done in time can show late](failed-write-is-seen-late.md).

## Attempts to break it

`late_writes::a_write_that_fails_takes_no_other_write_or_mapped_page_with_it` has a write fail among two patient ones and a mapped page, with the way to the host cut. Those were all kept.
By reading, only a call that has failed closes its place in the outbox, and pages that are written back have no deadline.

Clocks were only read. Both count from their machine's start, so setting the time does nothing. One that leaps ahead, or a caller's that stands still, costs a second round trip.
If a host's clock stands still, as in a virtual machine that is paused, a request that was on its way can take effect that much later. A slow host gives no error, since its caller takes over after 6 s as before.
