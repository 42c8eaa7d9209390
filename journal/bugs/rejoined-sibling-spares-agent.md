+++
status = "fixed"
+++

# A second mount spared its machine the fence agent by joining again

## How it showed

An independent tester of [the first fix for a second mount](second-mount-spares-fence-agent.md) found it. While the agent was failing, one mount's three processes were killed.
The machine's other mount was then fenced, and joined again. The first one's locks moved, and its mapping showed old bytes.

## The cause

Each incarnation named every namesake that had ended as its predecessor.

## The fix

Once a process has joined, it names only its own incarnations, and those that it named at first (`Lineage`).

## The test

[`rejoined-sibling-spares-agent`](../../tests/bugs/lost/rejoined-sibling-spares-agent.py) failed without the fix.

## The cost

None. A new process that is started after the death still spares the machine, though programs may [still map the dead mount](killed-node-stale-mapping.md).
