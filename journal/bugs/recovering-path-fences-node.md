+++
status = "fixed"
+++

# A path that carried nothing got a healthy node fenced

To open a SCSI disk waits while its adapter recovers, and the path is `running` meanwhile. Each second's look at the key opened every path before it asked any, under the lock that every transfer needs.
So a timeout on a standby path failed a sync after 25 s, and the node was fenced because `it cannot reach the disk`.

A path is now opened by the thread that asks it. It was shown twice, and the fix tried once, in a guest where `scsi_debug` stood in for a path of Fibre Channel. There is no regression test.
A registration still goes to each path in turn, so by reading a join can wait in the same way.
