+++
status = "open"
class = "false-errors"
issue = "**A mount with mapped ids is refused with `EINVAL`**, as Kubernetes' user namespaces and podman's `idmap` ask for. Bind the folder without a mapping."
scripts = ["mapped-ids-are-refused"]
+++

# A container cannot have the volume with mapped ids

Linux allows `MOUNT_ATTR_IDMAP` only if the daemon has asked for it in its handshake. Requests then carry no caller's ids, which the daemon needs to judge each call again under its lock.

## The test

[`mapped-ids-are-refused`](../../tests/bugs/answers/mapped-ids-are-refused.py) makes the same call on ext4 and XFS, where it succeeds.
