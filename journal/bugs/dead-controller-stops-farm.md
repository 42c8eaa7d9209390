+++
status = "fixed"
+++

# One machine that could not be switched off stopped every node, with no setting against it

Its locks all waited for the agent. It had the shared directory's lock, and the host of the shared log waited to tell it the size, so after 10 s next to no task of the main job ended.
A dead node that had only ever appended to a log likewise failed the others' appends.

If the machine has [a watchdog](../proof-by-a-watchdog.md), [the first stage](../fencing-in-two-stages.md) now frees those, and the watchdog frees the rest. Without one nothing has changed, which is [an open bug](locks-wait-for-operator.md).

[`dead-controller-stops-farm`](../../tests/bugs/stuck/dead-controller-stops-farm.py) shows it on real mounts, and the simulator's `dead_controllers` on a model of the kernel.
