+++
status = "fixed"
+++

# One node's failover gets a healthy node fenced

A second reader found this with `audit run bridges --nodes 4 --seconds 0`, in one run of two. A hot file's host lost its path to the disk for 15 s.
After 7 s another node was fenced, because it would not give up a page of that file. It lost what it had not synced.

## The cause

The page's demote had sent its stores to the host. An unanswered call excuses a late demote, and each such excuse buys 3 s. But the caller gives the call up after 4 s.
It then waits 2 s for the host to be declared dead, and asks for the host's lock, which is an excuse only once it is a second old. So for 3 s it had nothing to plead, and the phase of the timers decided.

It needs no failover. Any host that is alive and slow for 7 s will do, such as one whose commit queues on a full link.

## A wrong guess, and the trace

The first cause was inferred from the times: that the recall stood still in the kernel, so that the node took itself for hung. Its fix was that a master blames nobody while another member has lacked the disk for 3 s, nor for 3 s afterwards.
That hid the bug from the audit, whose next six runs passed.

A build that logged each excuse, and each blame that was dropped, then ran 35 more failovers. Five would have fenced a bystander, and no node ever took itself for hung.
Two were read closely. In both the call left the list of slow ones after 4 s, and the blame came 3 s later.

## The fix

A call that has been given up goes on excusing, until the work is done or another node is the host (`Member::note_late_host`). A node that has hung still pleads no waits.

The masters' rule stays, as slack. So a holder that really hangs during another's failover is fenced only after that.

## The tests

`a_node_that_waits_for_a_slow_host_is_not_fenced` in the simulator's `slow_disks.rs` failed on its first seed with only the masters' rule.
That rule has `master::tests::nor_while_another_member_lacks_the_disk_or_has_only_just_got_it_back`.
