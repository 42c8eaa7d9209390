+++
topic = "disk"
+++

# A witness for every inode

**Every inode that is written in place takes its witness along, and a load reads both at once.** An inode is the root of its file's checksums, so an old copy of it would vouch for old data.

## What was tried

| Form | Result |
|---|---|
| 89611a9f: written with each live inode, and read after it | Beside a slightly delayed node, 55 of 274 calls were slow. A repair was refused, since an inode that it made was older than its witness |
| bb1ef3dd: read only for a file with blocks | A small file's old inode was believed |
| **Written with each inode, freed ones too, and read beside it** | Chosen |

Reading them in turn was costly by itself. In a trial on Ceph that only joined the two reads, a cold `du` of 10,000 files took 2.7, 2.9 and 3.4 s, against 8.0, 8.3 and 6.5.

## What the earlier forms missed

- **A lost creation.** The sector then holds an earlier inode, soundly, and the file looks deleted. To call that damage, a deletion must reach the witness too.
- **Release 0.6.0 does not do that.** So a witness says whether its writer knew of the feature bit, and only such a one is binding. Every node of this release writes witnesses, whether or not it has heard of the bit yet.
- **A file that went back to before its first block.** The top of its version was drawn again at that block, so that an empty copy, once believed, was not condemned later. It is no longer believed, so the version is drawn once, when the inode is made.
- **A repair would have freed every such inode,** a directory too, for one lost `chmod`. A power cut beside a discarded journal leaves the same state. So the witness says whether the inode has given up any data. If not, the repair keeps the old copy, and lists the loss.
- **An interrupted repair** must not leave a witness ahead of its inode. It flushes the inodes first.

## The cost

One more sector for each inode that is placed, and one more read for each that is loaded without blocks. `fsck` reads one for each inode. On a thin disk a create pays for both sectors.
An old inode's first witness is not charged, so deleting old files on a full store takes from its reserve, at most a sector's page for each.

## What is left

An inode that goes back together with its witness is believed, unless [the whole disk has gone back](bugs/device-goes-back-unnoticed.md). So is one that has not changed since the feature was set, and has no witness: an older copy of it would have to be from before the upgrade.

## The tests

[`inode-goes-back`](../tests/bugs/lost/inode-goes-back.py), `wiped-young-inode-looks-deleted` and `silent-damage-is-believed`. The simulator's crashes fail on any verdict of damage.

`an_inode_that_only_lacks_its_last_changes_is_damaged_and_a_repair_keeps_it` replaces `a_file_that_went_back_to_being_empty_keeps_what_is_written_to_it_afterwards`, which expected the empty copy to be believed.

Drawing the version at another moment shifted the simulator's dice. `a_punch_whose_caller_is_starved_for_seconds_spares_a_later_write` then failed, as a call took over 30 s.
Its trace showed that the script had itself kept the caller from a processor seven times, for 31.1 s in all, and that the daemon answered within milliseconds each time. So the watchdog of races no longer counts a caller's own starvation, as it already did not count a pause of its process. No seed, workload or limit changed.

Seed 48 of `old-sizes` then showed [a page missed by its catch](bugs/old-kernels-miss-a-page.md), by a cause of its own. A `fallocate` had grown the file, and a `stat` raised the kernel's size before the old last page was recalled.
A store then went past the end of the frame that had been caught. A `stat` and an open now recall that page before they raise the size, on those kernels.
