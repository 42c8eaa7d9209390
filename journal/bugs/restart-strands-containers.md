+++
status = "fixed"
class = "false-error"
issue = "**Replacing a node's daemon ended every bind of its mount**, with all open files and locks."
scripts = ["restart-strands-containers", "restart-keeps-pinned-store"]
+++

# A restart stranded containers

The only way to a new daemon was a new mount, and a container's bind kept the dead one. `glockworks restart` now [hands the mount over](../handing-a-mount-over.md).
After a crash the binds still give `ENOTCONN`, as the runbook says: what the kernel believes dies with the daemon.
