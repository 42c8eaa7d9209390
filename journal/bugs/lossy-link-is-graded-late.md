+++
status = "fixed"
+++

# A link that lost a quarter of the store's answers could take 8 s to be found out

## How it showed

`so_is_one_that_loses_only_what_the_disk_sends` failed in 6 of 312 runs of the simulator. The bad node was still costing the others a wait more than 10 s after its link went bad.

## The cause

There were two.

- The lease's connection carried six answers a second, and the store's count of its losses came only twice a second. The first loss was noticed up to 6.4 s late.
- 24 packets in a row ended a doubt, and all that had been counted was forgotten. Such a link manages that once in a thousand tries, and has a try after each loss.

## The fix

A member probes its link to the store eight times a second, and it takes 36 packets in a row to end a doubt.

## The test

That script, on further seeds, and `a_lucky_run_does_not_clear_a_link_that_loses_heavily` in `cluster::gauge`.

## The cost

By reading: each node sends and receives six more full-size packets a second, which for 96 nodes is 0.9 MB a second each way at the store, or 5 MB with jumbo frames.
Any link stays in doubt for 0.9 s after a mishap, where it was 0.6 s.

## What is left

Loss is a matter of chance, so no bound holds for every run. Grading takes 2 s, comparing with the other nodes 1.75 s, and the lease 2 s, which leaves about 4 s to notice the first loss.

## Attempts to break it

The scripts of a bad or busy link at the store, of a slow master and of a lost data connection all still pass.
