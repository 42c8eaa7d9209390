+++
status = "fixed"
+++

# Jobs could start before the mount, and outlast it

The manual's line for fstab had `nofail`, which takes a mount out of the order before `remote-fs.target`. The unit had no such order, and the default limit of 90 s
on its start, after which systemd lets the later units go ahead. So jobs could write to the bare folder at boot. At shutdown the unmount could fail as busy,
and the network go before the node had written back. This was found by reading systemd's manuals.

Both ways are now ordered before that target and wait for good, and the manual has the jobs' runner require the mount. The price is that users other than root cannot log in
to a node that boots while the cluster is away, as with a hard NFS mount.

The script asks systemd for its plan. No real boot or shutdown has been tried.
