+++
status = "fixed"
+++

# A node from fstab could not find its fence agent

mount(8) removes `PATH` before it runs a helper. The C library then searches only `/bin` and `/usr/bin`, and the standard agents are in `/usr/sbin`.
So the manual's line for fstab and its `fence_agent = "fence_ipmilan"` failed together, with `cannot run the fence agent`. Every test gave its agent's whole path.

The helper now gives the node root's usual `PATH` if it has none. [`fstab-mount-finds-no-agent`](../../tests/bugs/stuck/fstab-mount-finds-no-agent.py) mounts through mount(8), with a mock agent in `/usr/sbin`.
