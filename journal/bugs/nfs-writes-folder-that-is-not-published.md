+++
status = "fixed"
+++

# By NFS, workstations can write a folder that is no longer published

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

The operator drops one `--publish` of two, and restarts the gateway. Its workstations can still change that folder. They could also change any folder that root on the gateway made at the top.

## The cause

The whole volume is one writable export, and the node judges by each inode's side, which is the gateway's name. It never had the list of folders.

## The fix

The node has the list. Root can make only those folders at the top. An NFS gateway that publishes anything must publish every folder of its side, or its node refuses to mount and names the two ways out. It looks each time that it joins.

| Option | Verdict |
|---|---|
| A writable export for each folder, under a read-only one | Reasoned only. Version 3 does not cross into another export, each handle carries its export's number, and nothing ties a handle to its export's folder |
| Walk the withdrawn folders at each start, and refuse their inodes | An earlier attempt, whose commits were lost, ended the bug but froze a published file that had a second name in a withdrawn folder. A walk also makes each restart as long as the folder is large |
| **Refuse to start** | Chosen. It keeps no state, and a side stays the only judge |

`hand-over --to-farm` now takes any name, since 0.7.0 let root make folders that no share could be called.

## The cost

To withdraw one folder of several by NFS takes a `hand-over`, and so a stop of the farm. When an NFS gateway joins, it reads each folder at the top of the volume once. `glockworks remove` now always fails on a gateway's mount. It used to work there if it came first, and then took its folder of records from the farm for good.

## The test

[`nfs-writes-folder-that-is-not-published`](../../tests/bugs/users/nfs-writes-folder-that-is-not-published.py) shows it on release 0.7.0, and passes now. It also follows the refusal's advice.

A second model attacked the fix with a damaged folder at the top, and with one that a frozen node held. The gateway started, in the second case after that node's fencing.
