+++
status = "fixed"
+++

# A second mount spared a machine the fence agent

## How it showed

A farm had a fence agent, and one machine had the volume mounted twice, with one name and address, which is what the defaults give. The first mount's three processes were killed together.
Its locks moved with no run of the agent, and its mapping showed old bytes for good after another node's synced write.

Two independent testers found it separately: one of the core, as `second-mount-spares-fence-agent`, and one of the operator's tools, as `sibling-mount-spares-agent`.
The second also froze the whole machine, with an agent that always failed. In three runs of four the first mount's locks moved all the same.

## The cause

A machine that has joined again is spared. Any live member with the dead one's name and address was taken for its return, if it had joined later than the dead one had *joined*, even days before the death.

## The fix

A member that joins first tries to connect to each member of its own name and address. An incarnation listens for as long as it lasts, so one that refuses has ended.
The newcomer names those as its *predecessors* in the view, and only they are spared. [Proof has since taken the place of that probe](../no-lock-leaves-a-machine-with-power.md).

Two smaller cures were reasoned about and dropped. Counting only those that joined after the verdict would power off a machine whose restart was quicker than the verdict.
Comparing mount points would miss a mount that was made after `umount -l`, and containers.

A mount that joined after the death still spared its machine then, though programs there could [still map the dead mount](killed-node-stale-mapping.md).

## The cost

The protocol's version is now 10, and the view's encoding 3, so a view that an older program left in etcd must be deleted. The disk's format is the same.

On a farm with an agent, a join makes one local connection for each namesake, and waits up to 3 s if one is frozen. A machine with two mounts now loses its power when either dies and does not come back in time.
So does one whose node joins again with a configuration that has no agent, or finds that another program has taken its old port.

## The test

[`second-mount-spares-fence-agent`](../../tests/bugs/lost/second-mount-spares-fence-agent.py) failed without the fix.
In `crates/cluster/tests/processes/power.rs`, `a_second_mount_is_not_taken_for_the_first_ones_return` and `nor_is_it_if_the_disk_has_fenced` cover both kinds of disk,
and `a_machine_that_joins_again_at_once_needs_no_agent_either` covers a quick restart.
