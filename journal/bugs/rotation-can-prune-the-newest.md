+++
status = "fixed"
+++

# The schedule could prune its newest snapshot, and two servers all of them

This was found by reading, and not seen on a cluster. A rule keeps the first snapshot of a period. Say that two servers take A and then B in one period. One has listed A as unfinished, and deletes it because B is whole. If it is slow about that, the other's next run sees both whole, and deletes B because A is the first. With `1x1h`, none is left. One server also pruned its newest when its rules became sparser.

Now a run deletes only what is older than a snapshot that it has seen whole. So the newest is never deleted, whatever the lists, clocks and rules. That can keep one more than the rules ask for, until the next is taken.

The test is `two_servers_never_delete_the_latest_between_them`, in [schedule.rs](../../crates/cli/src/snapshot/schedule.rs).
