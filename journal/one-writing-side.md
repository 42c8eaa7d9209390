+++
topic = "running"
about = "why a folder is written by the farm or by one gateway, and never by both"
+++

# One writing side

**Conclusion.** Each inode belongs to the farm or to one gateway, and only that side can change it. One check in `dispatch` does it, with no lock and no message. That ended 13 bugs, and all that the node knew of Samba's and Ganesha's processes.

## The problem

Release 0.6.0 had 13 open bugs of lost data, two holders and wrong answers through its gateways, after a round of guards for single cases. None came from the cluster:

| Scripts | On Glockworks 0.6.0 | On a local ext4 |
|---|---|---|
| Those of the 13 bugs | All show, 3 of 3 | All show, 3 of 3 |
| 47 cases with Linux 6.12 as the workstation, one run | 32 are wrong | The same 31, and the last case hung |

A client chooses where its append goes, writes whole pages back, and after a reconnection opens its names and takes its locks again. Samba puts a deletion off, and looks at a name before it replaces it.
All of that is right only if nobody but the server changes the files. A program that means such a write sends the very same requests, so no guard can tell them apart.

## The options

| Option | Verdict |
|---|---|
| More guards, by the process's name and descriptors | What 0.6.0 did. Each left a narrower bug or a false error |
| Newer servers | With Samba 4.25.4 on ext4, both bugs of deletion, the shared lock and the rename still showed (one run each). Only the old time was gone |
| Share modes in the file system, as GPFS has | A claim that lasts while a file is open ends too soon. Samba closes its files when a connection drops, but the client goes on. NFS 3 has no close. Reasoned, and not built |
| **A claim that never ends** | Chosen. CephFS earmarks a subvolume for one protocol in much the same way |

## Whose call it is

| Option | Verdict |
|---|---|
| The names of the process and its node | The prototype: 44 of the 47 cases were right or refused. But any program could take the name, a renamed machine lost its folders, and each thread that wrote cost a look at `/proc` every second |
| **A mount of the gateway's own, under a configured name** | Chosen. It lies in a folder that only root can enter. Samba must walk there as each user, so the server alone gets a bind of it, in a mount namespace of its own |
| The whole node in that namespace | A crashed node's successor must find its dead mount. Not built |

The price is that a server which is started by hand on an ordinary mount is not recognised. It is one more program of the farm's, as it would be on ext4, and its changes are no longer committed one by one.

Two machines could take one name, so a gateway's node locks its side's byte of the root. **Wrong guess:** I gave a refused lock 2 s to come free. After `glockworks fence`, the node's own last incarnation kept it for longer,
and the gateway refused itself. It now asks whether the holder answers.

## Where the side is kept

It is the CRC-32C of the gateway's name, in the field that a device has for its number. Attributes carry that field already, so no message changed. Two names meet once in four billion pairs.
A side on the folder alone would need a walk to the root for each call, and NFS's handles have no path.

The mount keeps the sides of only those inodes in the kernel's cache that are not the farm's. While there are none, the check is one test for an empty map.

Published folders hang from the root and cannot move, since an SMB client opens its files again by path. The prototype looked each name of a rename in the root up again.
The rename already insists on the directory that the kernel believes in, so that inode's side is enough.

## Handing over

| Option | Verdict |
|---|---|
| While the farm works | Every node would have to learn the new side, and give up its writable handles and mappings. That is a new protocol. Not built |
| A copy into new inodes | It moves all the data, and the old writers go on into deleted files. Not built |
| **With the volume unmounted** | Chosen. Each inode's sector is rewritten under a tool's key, and the folder's own goes last. The first use needs `upgrade`, which stops the farm anyway |

## Locks

The prototype refused every lock across sides, and told Samba to keep its locks to itself. HDF5 takes a shared `flock` to read, and SQLite shared record locks, so neither could read a published file.
Granting those without excluding anything would let them read half of a transaction.

So the farm may take shared locks on published files, and the servers' locks reach the node. On such a file a `flock` is a record lock on the whole range, as it is on an NFS client.
That one line replaces [the twin locks](a-gateways-locks.md). A workstation gets no lock on another side's file: it could lose it in silence, and Samba turns an exclusive one into a shared one there.

**Wrong guess:** I expected `smbd:force process locks` to make Samba's count by process true. With 4.25.4 it changed nothing.
Two of Samba's own faults, which the node used to hide from the farm, are therefore back as on ext4: [a question weakens a lock](bugs/smb-lock-test-weakens-lock.md), and a range that two handles have shared can stay locked.

## Reads

A server, or Linux's SMB client, keeps a handle for later opens. So a gateway's kernel caches no file data, and each read is judged as an open: a replaced frame gives an error, and a new mask holds at once.
What that costs a gateway was not measured.

## The result

With Linux 6.12 as the workstation, by SMB, NFS 3 and NFS 4.1, [48 of 52 cases](../tests/bugs/by-linux.py) are right or refused (one run). The other four are [as on ext4](../docs/gateways.md#as-on-a-local-disk), and none loses a write of the farm's.
Each part was taken out in turn, and its scripts failed: the check, the kept folder, the judged read, the commits, the `flock` and the grace period.

The price is that an artist cannot delete a bad frame, the farm cannot write beside a scene, and a published folder has one protocol and one gateway.
