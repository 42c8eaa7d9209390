+++
status = "fixed"
+++

# `stat` or `SEEK_END` gives 2^62

## How it shows

`stat` or `SEEK_END` gives 2^62 if its thread stands still as the node's lease ends. Call it again.

## The cause

A node without a lease hides its files' ends behind that size, and the supervisor cannot wait for threads that have had their reply and not yet read the size.

The background is in [Telling readers of growth](../telling-readers-of-growth.md).

## What was tried

Not hiding the ends would give old ones in their place. [Hiding them in time](stopped-node-gives-old-end.md) made this bug easier to meet: a thread had to stand still for a second, and now for 125 ms.

The board lists the files whose attributes a thread may not have taken in. A supervisor was built that put off hiding for as long as an open file was so listed.
In three runs of the test, no program got the false size, against 6 to 10 of 16 without the change. But only the daemon takes a file off that list. When it was paused just after a `stat`, the end was never hidden,
and in three of three runs `sendfile` gave the old end after another node had appended and synced. That is worse, so the change was taken out.
The list would have to name each thread, so that the supervisor could watch it itself, and a fencing would have to wait for that watch as it does for a purge.

For `SEEK_END`, the supervisor could first [take the kernel's lock on the file](hidden-end-kills-appender.md#what-was-tried). That has been tried only for appends. A `stat` takes no lock, so it would remain.

A second reader checked that `fuse_file_llseek` holds that lock from its request until it has read the size, and agrees.

Two partial fixes were not built: the list of threads, and the lock. The first would be a new way of watching other processes, which we have ruled out, and the second leaves `stat`.
A trial in which a mere lapse hid and purged nothing gave none of 16 programs the false size. That is safe only where a fence agent cuts the power, and we decided that a lapse still purges.

[The bridge](../a-lease-that-masters-bridge.md) took away the commonest cause, a pause of the store: with it, none of the test's 16 programs got the false size. It does not close the bug, since other lapses remain.
Whatever the supervisor does in one, the kernel has one size for `stat` and for `sendfile`, and neither must ask. A false size can be read by a thread that has stood still, and the true one becomes an old end once another node appends.
Waiting until the connection's count of requests shows that every reply has been taken would leave the ends unhidden for as long as one thread is starved, and a machine that is cut off cannot make its fencer wait for that.

A third look, with the source of Linux 6.12, found no exact cure either. Nothing was built.

| Idea | Against it |
|---|---|
| A size so great that `SEEK_END` fails | FUSE's limit on a file is the greatest signed number, and a notification only raises the size by a signed comparison. A `stat` checks no limit at all |
| Wait for a grace period of the kernel, in place of 125 ms | It covers a `stat` that found the attributes cached, but only where the kernel cannot preempt it, and no `SEEK_END` that has slept for its reply |
| Cache no attributes while a file is open | A `stat` then takes its size from the reply, and is exact. `SEEK_END` is not, and each look at an open texture would cost a request |

## An old size for 50 ms, which is cured

A raise of the kernel's size must wait for the caller of any reply that would take it back, such as a `chmod`'s. After 3.2 s the raise used to *overtake* that reply, so that the writer on another node could go on.
When the caller ran, the kernel had the old size again until the daemon noticed, and a page that was wanted meanwhile could be refused with `EIO`.

The overtaking is deleted (f7c19238), about 50 lines. The writer now [waits for that caller](starved-caller-holds-up-other-nodes.md), who is lent a processor, or gets `EIO` at its deadline. After the change 1,500 seeds of `growth` and 1,000 of `sizes` passed.

Two stories in `followers.rs` changed, and both fail on the old code:

| Story | Before | Now |
|---|---|---|
| `a_starved_caller_holds_growth_up_for_seconds_and_causes_no_early_end`, now `growth_waits_for_a_starved_caller_and_its_reply_brings_no_old_size_back` | Growth within 6 s of a starvation of 15 s, and one read that may fail | Growth within 2 s of the starvation's end, and then a read every 10 ms that must succeed |
| `a_caller_that_is_starved_anywhere_causes_no_early_end` | Its reads may fail | They must succeed |

A second reader checked this. The bound on the wait is looser, as the decision requires, and the demand on the answers is stricter.

## The fix

[A mere lapse no longer hides any end](../no-lock-moves-without-proof.md), since no lock moves without proof. That file has the cost. [A fencing still hides them](../hiding-ends-exactly.md).

## The test

[`hidden-end-is-seen`](../../tests/bugs/wrong/hidden-end-is-seen.py) shows it on release 0.5.0. It turns the bridge off, so that a pause of the store still ends the lease. It takes the processor from 16 programs for 0.9 s, and 9 or 10 of them get the false size.
