+++
status = "fixed"
+++

# One path without the volume kept a node out

When an array takes a volume from one port, Linux keeps that path `running`, and the path answers with sense 5/25/00. The node took that for a device without reservations, refused to mount, and suggested weaker fencing.

That answer now counts as a path that is away. It was shown, and the fix tried once, in a guest with Linux's own target behind iSCSI and dm-multipath. The suite has no such guest yet. A unit test in `disk::device::scsi` has the answer.

For its unit 0, Linux's target answered 7/27/00 in one run, which still stops a join. The whole cure is to skip any path that fails `TEST UNIT READY`.
