+++
status = "open"
class = "false-errors"
issue = "**A mount with mapped ids is refused with `EINVAL`**, as Kubernetes' user namespaces and podman's `idmap` ask for. Bind the folder without a mapping."
no_test_yet = "It needs a user namespace, `open_tree` and `mount_setattr`."
+++

# A container cannot have the volume with mapped ids

Linux allows `MOUNT_ATTR_IDMAP` only if the daemon has asked for it in its handshake. Requests then carry no caller's ids, which the daemon needs to judge each call again under its lock.
