+++
topic = "kernel"
+++

# File handles that last

**Conclusion.** An inode's id was already its FUSE node, on every node and for life. So the daemon only had to answer the kernel's lookups of `.` and `..`. The rest was in the details.

Before, a handle worked only while the kernel had the inode, and another node's rewrite evicts it. On four nodes, `file-handle-goes-stale` got `ESTALE` from three after a rewrite, and from all after a remount.

| Problem | Choice | Other ways |
|---|---|---|
| The daemon opens handles to learn whether the kernel has an inode, and would now bring it in | It refuses those lookups for any thread of its own process | The list of own calls misses the threads that name paths for `top` |
| The kernel places a directory in three steps, and calls the handle stale if it moves in between | The parent is frozen, as for [a second pass](a-second-pass-that-cannot-lose.md), until the name is found | Holding the directory's own lock is cheaper, but by reading, the third step would queue behind the rename's callback |
| A handle can hold any number | One outside every inode table is stale, after a look for growth | Reading that sector could report damage |
| Half of all numbers needed 64 bits | New generations have 22 bits. A deleted file's handle now meets its generation again once in 4 million uses of its sector | Masking `st_ino` would cover old files too, but change their numbers under backup tools, and `locks` and the killer take it for the id |
| Ganesha's clients got `ESTALE` after a restart of the daemon | The loop device has a UUID, from the mount point | Ganesha 4.3 takes `blkid`'s UUID, or `f_fsid`, which FUSE cannot set, or else the device's number. `Filesystem_Id` did not help. The dead mount still has the old number |

**Wrong guess.** I expected Ganesha to obey lists, as Samba does. Debian builds it without `ENABLE_VFS_POSIX_ACL`, and a barred user read the file by versions 3 and 4. The daemon sees only root's open.
The kernel's own server should obey them, but the machine that runs the tests has none.

`nfs-cp` of 4,096 bytes or more failed by version 4 only. libnfs's pull request 319 describes that limit in its client.

A listing by NFS failed while renderers renamed drafts within the listed folder. Ganesha 4.3 looks up each name that it has read, and gives up if one has gone. With names changing at full speed, 260 of 300 listings
failed on a volume, and 125 of 300 on a local disk. So the test keeps its drafts in another folder.
