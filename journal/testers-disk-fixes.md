+++
topic = "proof"
about = "the fixes for old copies, tools and gateways: two finds, what held, and the leads"
+++

# A tester of the fixes for the disk, the tools and the gateways

An independent tester read those fixes, and tried them on real processes. There were two finds, both in the check of a copied folder:
[a copy that is written over the folder is believed](bugs/copy-over-the-folder-believed.md), and [a node that has waited on a copy refuses the right disk](bugs/waiting-node-refuses-right-disk.md).

## What held

| Trial | Result |
|---|---|
| Four runs of about a minute, with three writers. The store was killed alone, six times in a row, past a paused node, with a node, with a master, and with all of them | All 6,863 synced files were whole, no disk was refused, and `fsck` was clean |
| Of those, one had `--lose-unflushed`, and one began with a power cut of 0.5.0. One began with a rolling upgrade, in which the store went back to 0.5.0 twice | The same, and both upgrades reached level 15 |
| The store's folder was moved during an outage of 15 s | The nodes went on |
| The store ran on a snapshot's folder under live nodes, and then on its own | Only the copy was marked |
| `fsck` or `upgrade` on a recent copy, and then `up` | Nodes still waited |
| `adopt` of a snapshot that had been mounted and moved; `fence` twice; a repair just after a crash; `nbdcopy` after a copy that was killed | Each worked |
| 79 backups by the manual, between random links, partings, renames and changes of attributes, with equal sizes and times | Each matched, and no earlier one changed |
| 1,900 random opens, locks, unlocks and closes by SMB on two connections, against a model of what the farm may lock | No difference |
| Removals and renames by SMB: five modes, hard links, another client's last close, a broken connection, a busy folder | None was refused by the new checks |
| 36 listings by NFS 3, while two nodes made, renamed and removed names | No name was missed or repeated |

## Lesser things

- When nodes wait on a copied folder, `up` gives up after 90 s and names two masters. Only the nodes' logs give the reason.
- A removal by SMB reads about every descriptor of its process. With 3,000 files open, making and removing a file took 58 ms.

## Leads that there was no time for

- Repairs in passes and `--give-up-unreadable` were only read. So were the receipt under rot, and writes beside a rotten sector.
- Ceph, a SAN, and the reserve on a file system that shares blocks.
- A growth that ext4 refuses half way, and then a restart of the store.
- `qemu-img` with several requests open, after a copy that was killed. Its first read on the wire must be of byte 0.
- NFS 4 locks against a model, and Linux's own clients.
- Samba 4.18 to 4.21. The node takes any `smbd` with an address in its name to keep a descriptor of a rename's target.
