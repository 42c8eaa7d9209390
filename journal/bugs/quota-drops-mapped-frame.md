+++
status = "fixed"
+++

# A quota dropped the stores of a job that ended well

A model found it, as a tester of release 0.7.0.

## How it showed

A job painted a sparse frame of 16 MiB through a mapping, under a quota of 8 MiB, and did not sync. It ended with 0, and the frame's second half was zeros. A store whose own disk was full did the same.

## The cause

Only the volume's room was found at the fault. The quotas and the store were asked at the writeback, when the program could no longer be refused.

## The fix

A page is [promised its room](../promising-room.md) before it is writable, or its fault gives `SIGBUS`. No quota refuses a writeback. This holds from level 17.
A store that fills after the fault [still loses stores](store-that-fills-later-loses-stores.md).

While the quota and the store have room, a task makes no more calls. A node counts its promises against the allowance that it has already.

## The tests

[`quota-drops-mapped-frame`](../../tests/bugs/lost/quota-drops-mapped-frame.py), and the story `painters_that_run_into_a_quota_use_all_of_it_and_lose_no_store`, which has crashes.
[`readers-take-none-of-a-quota`](../../tests/bugs/wrong/readers-take-none-of-a-quota.py) guards against the false errors that such a fix invites, and passes on 0.7.0 too.

A second model [attacked the fix](../promising-room.md#a-second-models-attack), with busy readers, copies, new limits, late threads, a 0.7.0 node and the main job.
