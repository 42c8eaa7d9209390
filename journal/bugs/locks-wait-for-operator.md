+++
status = "open"
class = "hangs"
issue = "**With no watchdog, a machine that is off, frozen or cut off keeps its locks until it is back or an agent has cut its power, and calls that need them give `EIO`**, which stops a busy farm. So do removals of directories, and all calls on a shard that moves meanwhile. A new era waits likewise unless an agent lists the machines. Under `glockworks up`, a dead mount's locks can also wait for an unrelated io_uring or socket that holds files, or for a mount in another container. Set `watchdog`, or switch the machine off and run `glockworks fence NODE --is-off`."
scripts = ["locks-wait-for-operator"]
+++

# With no fence agent, a dead machine's locks wait for an operator

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [ending stale reads on such a farm](no-fence-agent.md). One failure used to cost the others seconds, and can now cost errors without end. That breaks P12, P17, P72 and P87 as they were written.
On one machine it takes an aborted mount, a page that stays locked, or the death of all three of a node's processes.

## The cause

[No lock moves without proof](../no-lock-moves-without-proof.md#the-cost), and a machine that is off looks like one that is frozen.

## What is left to try

[A watchdog](../proof-by-a-watchdog.md) ends the wait, but is not the default, and a new era does not use it. [Two stages](../fencing-in-two-stages.md) would free all but its files, but [are not safe without one](paused-guest-shows-old-names.md).

The waits for an unrelated ring or socket, and for a mount with another `/run`, are the cost of [missing no reader](proof-misses-a-reader.md#the-cost).

## The test

[`locks-wait-for-operator`](../../tests/bugs/hangs/locks-wait-for-operator.py) kills all three of a node's processes, and another node's write gives `EIO`.
