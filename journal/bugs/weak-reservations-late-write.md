+++
status = "fixed"
+++

# A fenced node's write could land, and a failed agent was ignored

## How it showed

By reading. With `weak-reservations`, a fenced node's write could land if it was paused while the array restarted.
And with any disk that could fence, a fence agent that failed or took 10 s was only logged. The locks then moved away from a machine that
might be frozen, and would show its old pages when it woke.

## The cause

Such an array forgets its reservations when it restarts, so a node that was paused between checking its lease and sending a write met no fence.
The agent was taken for an extra, since the preempted key protects the disk. But nothing inside a frozen machine can protect its readers.

The background is in [Fencing on a real SAN](../fencing-on-a-san.md).

## The fix

If an agent is configured, it is run until it succeeds or the machine joins again (`member/power.rs`). A new era does the same for the listed machines,
if any journal was in use. A configuration with weak reservations and no agent is refused, and there the agent comes before the preempt, as for a disk that cannot fence.

## The test

Each test in `crates/cluster/tests/processes/power.rs` now also runs with a disk that can fence. `a_device_that_cannot_fence_needs_an_agent_that_does` covers the refusal.
No test restarts a real array under a paused node.

## The cost

Availability, by reading. A broken agent, or a controller that lost power with its machine, holds that node's locks until an operator acts.
Farms with weak reservations must add an agent. When such an array restarts, a node that has not joined again 3 s into its fencing loses its power.

## What is left

Without an agent, [a frozen machine](frozen-machine-stale-mapping.md) still shows old pages. So does one that is not listed under `[fence_agent.machines]`, if a new era begins while it is frozen.

## Attempts to break it

**The fix caused a bug, which is mended.** `grow` and the clients of `bench locks` are members too, under names that are no machine's. If one was killed, the agent was asked to
power off `grow`, failed, and was now run for ever. The dead member never left the view, so by reading the next move of shards would have waited for it too.
A member now says whether it has a mount, and where the disk can fence, only those that do need the agent. That adds a field to the view and to a member's first message.
`a_command_that_the_disk_has_fenced_needs_no_agent` and `tests/bugs/stuck/killed-command-waits-for-agent.py` failed without this.

Locks could also move with no agent [if the member's record was blank](blank-record-spares-fence-agent.md). Reading found no other way past it.
