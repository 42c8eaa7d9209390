+++
status = "fixed"
+++

# No automounter could mount the volume

While a mount is pending, autofs holds up everything that touches the mount point, except its daemon's process group. The helper started the node in a new session, so the node waited for the mount that it was to make.
That showed in a guest, under Debian's autofs and under `x-systemd.automount`.

The node now stays in its starter's group if the mount point is on autofs. Both automounters then mounted, in one run each. One earlier run under systemd, after other faults, still failed, and was not traced.
Expiry was not tried. There is no regression test, since the suite's guests have no automounter.
