+++
status = "open"
class = "lost-data"
grave = true
issue = "**A gateway's crash can undo a rename by SMB in its last seconds, though the workstation has synced the folder.** Use NFS for what must last, or run `sync -f` on the gateway."
races = ["smb-change-is-undone"]
+++

# A gateway's crash undoes a rename that SMB had answered

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

A workstation saves a draft, syncs it, renames it and syncs the folder, and every call succeeds. The gateway's daemon is killed. The draft has its old name again.
Samba 4.17 and 4.22 both show it. Linux 6.1's own client did in 3 of 3 runs. Its rename over an existing file survived in 4 of 4, and why is not known: the script's did not. It breaks P2 and P39.

## The cause

Samba syncs no change of names, and Linux's client seems to send nothing for a folder's `fsync`. [`is_nfs_server`](../../crates/mount/src/callers/nfs_servers.rs) does not know Samba, whose processes are named `smbd` or `smbd[ADDRESS]`.

## What was tried

`vfs objects = syncops` seemed to cure it, but does so only in the share's top folder. In another, the script and Linux 6.1 each lost the rename in 3 of 3 runs. `sync always = yes` does not cure it.
Committing Samba's changes of names [as an NFS server's are](../an-nfs-servers-changes.md) was not tried.

## The test

[`smb-change-is-undone`](../../tests/bugs/lost/smb-change-is-undone.py) is expected to fail, and passes with `CONTROL=1`. It is a race with the node's next commit.
