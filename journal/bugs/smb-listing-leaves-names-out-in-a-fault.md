+++
status = "fixed"
+++

# A listing by SMB leaves names out during a fault

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

During an outage of the disk, or a crash of the gateway's node, a listing ends with no error and lacks many names: 2,006 of 3,000 were listed.

## The cause

Samba leaves out each entry that it cannot `stat`, and takes a failed `readdir` for the end.

## The fix

A gateway's mount is hard, so an outage is a wait. Where a call must fail all the same, [the process that made it is ended first](../a-servers-errors.md).

## The cost

A workstation waits through an outage, and loses its connection where it got an error. A folder with a damaged inode cannot be listed by SMB until that is repaired.

## The test

[`smb-listing-leaves-names-out-in-a-fault`](../../tests/bugs/wrong/smb-listing-leaves-names-out-in-a-fault.py) shows it on release 0.7.0, and passes now. So do [`smb-listing-is-short-without-masters`](../../tests/bugs/wrong/smb-listing-is-short-without-masters.py), which listed 256 frames of 1,500, and [`smb-listing-is-short-at-a-crash`](../../tests/bugs/wrong/smb-listing-is-short-at-a-crash.py).

A second model attacked the fix with kills of the gateway and of the server, and with damaged inodes. It found [a short listing](smb-listing-is-short-when-gateway-is-killed.md), and [a cost of the fix](damaged-inode-ends-smb-connection.md).
