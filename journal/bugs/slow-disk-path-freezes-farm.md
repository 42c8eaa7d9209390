+++
status = "fixed"
+++

# A node without a lease kept its locks

## How it showed

One node's requests to the disk took 2 s each, over a link that TCP found sound. Other nodes got `EIO` for ten minutes on every file that it had cached.

## The cause

Each renewal came too late to give a lease, but soon enough to show the masters that the node could reach the disk. Having no lease then excused its demotes.

## The fix

`cluster::pace` grades the path by the time that renewals take. It is in doubt at a quarter of the lease, and bad while one renewal after another takes
[half](slow-data-connection-is-kept.md). The grade goes into the pulse with that of the link, so the rules for bad links apply: the node is fenced only if it stands out, and
then it stays out. A new incarnation is in doubt until its first prompt answer.

Simply not counting a late renewal would have been shorter. But on a disk that is near that limit for everyone, it would fence whoever was unlucky.
It would also let the node in again, to be fenced over and over.

On a SAN the lease shares a queue with the node's data. A renewal is not late if a mebibyte passed meanwhile. That excuse cannot last, since a node
without a lease starts no new work.

## The test

`a_node_whose_renewals_all_come_too_late_is_fenced_and_stays_out` in the simulator, with the new fault `SlowPath`, and
`tests/bugs/stuck/slow-disk-path-freezes-farm.py`. Both failed without the fix. `nobody_is_when_the_disk_is_only_a_little_quicker_for_the_others` guards the other side.

## The cost

By reading: a node whose requests take over 0.5 s cannot join while most others' are prompt.

## What is left

The excuse for a SAN has only a unit test.

## Attempts to break it

A disk that is slow for everyone might have kept newcomers out. With requests of 0.49, 0.6 and 0.9 s it did not (`a_node_can_join_while_the_disk_is_slow_for_all`).
