+++
status = "fixed"
+++

# One node's failover gets a healthy node fenced

A second reader found this with `audit run bridges --nodes 4 --seconds 0`, in one run of two. A hot file's host lost its path to the disk for 15 s.
After 7 s another node was fenced, because it would not give up a page of that file. It lost what it had not synced.

## The cause

This is inferred from the times. The page's recall waited in the kernel, behind a request that needed the host. After 3 s of that, a node takes itself for hung, and pleads no waits. Its master's patience then runs out.

The masters already blamed nobody while a member was silent. A member without the disk used to be fenced after 6 s, which gave every other an excuse in time. [On a SAN it now has 18 s](../a-lease-that-masters-bridge.md#one-nodes-failover).

## The fix

A master blames nobody for a late demote while another member has lacked the disk for 3 s, nor for 3 s afterwards. An outage of the disk for all does not count.
So a holder that really hangs during another's failover is fenced only after that.

Letting a hung node plead its waits again was not tried. Whoever it waits for may be waiting for it.

## The test

`master::tests::nor_while_another_member_lacks_the_disk_or_has_only_just_got_it_back`. Two scripts that stored to and read hot files during a failover did not show the bug, and were not kept.
