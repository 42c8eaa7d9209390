+++
topic = "disk"
+++

# Growing without telling anyone

Groups are all one size and need nothing written until used, so on the disk a growth is a few sectors. The
trouble is that each node has the number of groups in memory, and its verifiers refuse a pointer past the end.
One node could use a new group, and another call the file damaged.

| Option | Fate |
|---|---|
| A lock that every node holds shared, and that `grow` calls back | Reasoned only. Nodes come back one by one, so it takes two rounds, and a slow node holds it up |
| The size in the view | Reasoned only. The masters would have to know about the volume, and etcd could disagree with the disk |
| Verifiers accept any group that the map has room for | Built first (about ten lines). Wrong, see below |
| A node that meets a pointer past the end reads the superblock, and then decides | Kept |

The third worked, but weakened the verifiers on every volume by a factor of 64. Two of 500 simulator seeds
with spoiled blocks showed it: a bad pointer reached the disk, and the call failed as "unavailable" instead of
"damaged". The fourth is as strict as before. It is right because the superblock is durable before any node can
allocate from a new group. It costs one more read for each search for a group, and for each fresh `statfs`.

The disk has the same problem, and the same answer: a handle no longer refuses a request past the size that it
knows, and leaves that to the store. Asking for the size first would have let a later write overtake that one.

`grow` joins as a member and takes a lock, although it writes so little. Two at once could wipe a map sector
that is in use, and a stalled one has to be fenced like anyone else.

By hand, four nodes ran `bench render` at 100 tasks a second while the volume went from 1 to 8 GiB in seven
steps. Each step had one `grow` killed after up to 0.3 s and then two at once, and the store lost its unflushed
writes once. No task had an error or a wrong answer, and fsck was clean. A shared device has not been grown.

## Nodes

Slots are not added. A volume of 256 GiB or more is formatted with 1,024, ten times the farm, and any node can
take a free one. More would need journals outside their region and every member to agree on a new count at
once. That was judged not worth it, and not tried.
