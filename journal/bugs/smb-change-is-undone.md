+++
status = "fixed"
+++

# A gateway's crash undoes a rename that SMB had answered

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

A workstation saves a draft, syncs it, renames it and syncs the folder, and every call succeeds. The gateway's daemon is killed. The draft has its old name again.
Samba 4.17 and 4.22 both show it. Linux 6.1's own client did in 3 of 3 runs. Its rename over an existing file survived in 4 of 4, and why is not known: the script's did not. It breaks P2 and P39.

## The cause

Samba syncs no change of names, and Linux's client seems to send nothing for a folder's `fsync`. The node did not know Samba, whose processes are named `smbd` or `smbd[ADDRESS]`.

## The fix

[`is_file_server`](../../crates/mount/src/callers/file_servers.rs) knows Samba too, so each of its changes is committed before its reply, [as an NFS server's is](../an-nfs-servers-changes.md).

| Other option | Verdict |
|---|---|
| `vfs objects = syncops` | It cures only the share's top folder. In another, the script and Linux 6.1 each lost the rename in 3 of 3 runs |
| `sync always = yes` | No cure |
| Commit names, but not writes | Not built. Linux's client [opens its files again](smb-reconnection-opens-other-file.md) after a restart of Samba, so its flush would succeed though earlier writes were lost |

## The cost

A commit for each change by SMB, writes included. In two runs on a busy machine, with the volume in memory, 300 small files took 1.5 and 2.3 s against 1.0 and 1.5 s before, and 200 MiB took 1.8 and 1.7 s against 1.2 and 1.3 s.
The earlier build was also the more optimized one. A real disk was not measured, and should cost more.

## The test

[`smb-change-is-undone`](../../tests/bugs/lost/smb-change-is-undone.py) showed it before the fix, and passes now.
