+++
topic = "disk"
+++

# Upgrading an earlier release's volume

The format changed three times, and each time the program refused the older volumes. Its advice was to mount one with the program that made it and copy the files
by hand, which needs two clusters at once, and loses inode numbers and change times. The view in etcd changed too, and had to be emptied by hand.

## What had moved

The items, the fields of an inode and the journal's records were the same in formats 1, 3 and 4. The trouble was the witnesses. They lie between a group's inodes and its data, so in format 4
the first 3% of each group's data blocks are something else. Format 1 also has other tree nodes, and both have journals without a second half.

## The ways

Only the last was built. The others were reasoned about.

| Way | Needs | Against it |
|---|---|---|
| In place, moving the blocks that are in the witnesses' way | 3% free | A full volume has no room. Every step must survive a power cut, with a format that is half one and half the other. A bug destroys the only copy |
| In place, halving each inode table | Half the inodes free | The upper half get new ids, so every directory changes. The same risks |
| In place, with a feature bit for "no witnesses" | Nothing | Such a volume would for ever believe [an old copy of an inode](bugs/old-inode-shows-other-file.md), and nodes would carry both layouts. Format 1's trees must be rebuilt anyway |
| Copy by walking the directories into a freshly formatted volume | A second disk | A table from old ids to new ones for hard links and parents. Inode numbers change |
| Copy by inode table, into groups of the same size | A second disk | Moves all the data, and starts again if interrupted |

An inode's id is the number of its sector, and the witnesses come *after* the table. So a copy with the same groups has every inode in the same sector. Entries and parents need no translation,
hard links need no thought, and nothing is kept in memory for an inode but two bytes. The repair already had the rest: it reads a tree into plain contents, and builds a tree from them.
The new code is a reader for the old trees, a survey and a packer.

It has a price. A large volume keeps all the inodes that it had, twice what a new one gets, so 6.3% of it is tables and witnesses, against 3.2% on a new one.

The earlier volume is never written, since its journals are replayed in memory, as fsck does. That is the whole argument for interruptions. Resuming was left out: it would have to prove that
nobody had mounted the earlier volume in between, and to store how far it had come. At 1 GB/s a full 40 TB takes 11 hours, which an interruption wastes.

## Details that needed a choice

- **The copy gets a new volume id.** Keeping it would have kept the names' hashes, and let directories be copied node by node. But the headers and witnesses of an interrupted attempt would then pass for the next one's.
- **Which disk may be overwritten.** An upgrade can be killed after its last write and before the folders are exchanged, so a finished copy must be allowed. Adopting it instead could bring back a stale
  one. The rule is that no node has ever joined it, which its blank ledger shows.
- **The store's folder keeps its name**, by one exchange of two names. Pointing `cluster.toml` at the copy was simpler, but a backup script would have gone on saving the earlier folder.
- **Crashed volumes.** Unsure and loose inodes are given as many links as they have names, and dropped if they have none. Running a repair on the copy would have put those in `lost+found`:
  about thirty files that nobody had made, after each of the two crashes in the tests.
- **Damage is refused**, and left to the earlier program's repair. Damage between inodes, such as a name that leads nowhere, shows only when fsck checks the copy, which is at the end.

## The view in etcd

An empty etcd is safe, since a new era fences everybody. So a master could replace an earlier view by itself, or each encoding could have a key of its own. Both were rejected: one new master, started
by mistake beside a running farm, would stop that farm's fencing or fence all its nodes, where now it is only refused. The view is replaced where it is known that the earlier release has stopped:
by `up` if none of the folder's processes was running, and by `upgrade` if no master answers in another protocol and no node has the volume.

## Feature bits

Release 0.1.0 ignores the rest of the superblock's sector, and falls back on the copy if it dislikes the first. So a bit alone would not keep it out. While an incompatible bit is set, both superblocks say format 5.
An unknown bit in a sound superblock is never taken for damage, or the copy would overrule it.

Read-only-compatible bits were left out. No node can mount without writing a journal and a lease, so only fsck could use them, and it would report what it did not know as damage.

## What the tests found

The [archives](../tests/volumes/README.md) were made by the earlier programs through real mounts. After an upgrade every field of every file was as those programs showed it, with one exception that had not been foreseen.
A directory's size is that of its tree, and 300 long names took 86,016 bytes in place of 122,880, because a tree that is built in order has full nodes.

A first version of `up` looked at the view only after it had reached the disk. Beside a running store of 49bafaa, which cannot parse today's greeting, it waited 90 s and then blamed the store. It now looks first.

The test of power cuts judges every request to the new disk. It fails if the last flush is left out, or the feature bit, or if loose inodes are not settled.

The changelog's steps for separate machines were followed with the three earlier programs, on the store and on loop devices with sectors of 4 KiB, after clean stops and crashes. A live node made `--fence-crashed`
refuse, and 0.1.0 refused a volume with an incompatible bit and opened one with a compatible bit. No device with reservations has been upgraded.

One larger trial used a 40 TiB volume of 49bafaa with 500,007 files, a directory of 250,000 names and another of 200,000, 1 GiB of random data and 1 TiB preallocated. The upgrade was killed after
0.3, 1, 2, 3 and 5 s, and the earlier fsck still passed the earlier volume. The sixth run finished, and the names, inode numbers, sizes, times and the data's checksum were the same. It took at most 264 MB,
both stores included, where fsck of the copy took 159 MB. A full 40 TB with 30 million files has not been tried. fsck's bit for each block and 24 bytes for each inode would come to 2 GB.

## A second reader's check

Each earlier program made seven volumes with other contents: a tree 300 deep, 100 attributes on one file, data at 2^62, a name for every byte, and nine programs changing two hot directories at random.
Six of each seven ended in a crash of everything. After the upgrade each file was as the earlier program showed it after its own recovery, apart from the blocks that its tree takes.
The changelog's steps also held on a device with a fence agent, and with the earlier masters only paused: they woke, and left the new view alone.

Two things were mended. An upgrade that was [killed while it made the copy's folder](bugs/killed-upgrade-cannot-start-again.md) could not be run again.
And with a device of format 4, `--fence-crashed` replaced the view under a live node of 0.1.0, since only a copy looked for signs of life.

The test of archives was right to ignore a directory's size in a copy, but did so for 0.1.0's volumes too, and no longer does.
`a_superblock_that_is_not_ours_is_refused_with_the_reason` is as strict: format 5 now has a meaning, so it asks for 6.
