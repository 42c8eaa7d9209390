+++
topic = "proof"
about = "NFS and SMB with Linux's own clients: the finds, which settings cure them, and the leads"
+++

# A tester of the gateways' clients

An independent tester ran 64a21240 with [the manual's settings](../docs/gateways.md). An earlier tester's scripts had been lost, and ten names were left. All ten were reproduced, and eight more bugs were found.

Linux 6.1 and 6.12 ran in QEMU as workstations, by SMB and by NFS 3, 4.0 and 4.2. [`by-linux.py`](../tests/bugs/by-linux.py) repeats that, outside `make test`.
Each bug but the second open also has a light script with a control. Nearly all lie in the servers, the clients or the protocols, and each bug's file says what a local disk does, if that has been tried.

| Bug | Fault | A setting of the gateway that cures it |
|---|---|---|
| [NFS 4.2 reads zeros](bugs/nfs-4-2-reads-zeros.md) | None | `Minor_Versions = 0, 1;` |
| [A listing by NFS ends early](bugs/nfs-listing-ends-early.md) | None | |
| [A removal](bugs/smb-removal-follows-link.md) or [a rename](bugs/smb-rename-follows-link.md) by SMB follows a link | None | `follow symlinks = no` |
| [A save overwrites another case](bugs/smb-save-overwrites-other-case.md) | None | `case sensitive = yes` |
| An append [overwrites a line](bugs/workstations-append-overwrites-line.md), or [brings an old page back](bugs/workstations-append-brings-old-page-back.md) | None | |
| [A rename replaces a new file](bugs/smb-rename-replaces-new-file.md), or [a close deletes a rewritten one](bugs/smb-close-deletes-rewritten-frame.md) | None | |
| [A second open by SMB gets a replaced file](bugs/smb-second-open-gets-old-file.md) | None | |
| [A `flock` has two holders](bugs/workstations-flock-two-holders.md) | None | |
| An SMB lock is [freed by another's close](bugs/smb-close-frees-others-lock.md), [weakened by a question](bugs/smb-lock-test-weakens-lock.md), or [only shared](bugs/smb-exclusive-lock-is-shared.md) | None | |
| [A rename by SMB is undone](bugs/smb-change-is-undone.md) | The gateway's daemon dies | None is needed: the node commits Samba's changes |
| A reconnection [opens another file](bugs/smb-reconnection-opens-other-file.md), or [takes a lock again](bugs/smb-reconnection-takes-lock-again.md) | Samba's process dies | |
| [A job outlives its NFS lock](bugs/nfs-job-outlives-lock.md) | Ganesha dies | |

Five of the older scripts of the gateways gave their usual verdicts with all three cures together. The manual has them. Several of the others have since been fixed on the node, as their files say.

## What held

- Linux 6.1 wrote, synced and closed about 60 files through four fencings of the gateway, by each of SMB, NFS 3 and NFS 4.1. Every confirmed file was right. SMB gave one `EIO` for each fencing, and NFS none.
- Under NFS 4.2: `SEEK_DATA`, `SEEK_HOLE`, `fallocate` and punching. With Linux 6.1, reads and `cp` too.
- Listings by SMB beside creates, removals and replacements. No listing by either protocol repeated a name.
- A plain record lock by SMB or NFS 4 keeps the farm out, and its close lets the farm in.
- By SMB: hard links, a link that the farm points elsewhere, and a folder that it swaps. Samba 4.17 gave no wrong answer in those that 4.22 did not.

## Leads

- By SMB, `setxattr` with `XATTR_CREATE` succeeded on an attribute that was there. By NFS 4.2, attributes of users give `ENOTSUP`.
- A listing by SMB leaves out links that dangle, and absolute ones through another node's mount point.
- By NFS 3 a lock was tried only with `nolock`, where it holds on that workstation alone.
- Not tried: what Samba makes of `ENOLCK` or `EIO` from a lock, waits for locks across two gateways, and a load through the gateways beside cut links, or the death of a master or the store.
