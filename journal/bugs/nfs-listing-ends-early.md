+++
status = "fixed"
+++

# A listing by NFS ends early, with no error

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. With 1,000 frames and some hundreds of drafts a second coming and going, `os.listdir` on Linux 6.1 and 6.12 gave from 0 to 125 frames in 18 of 18 listings, by NFS 3, 4.0 and 4.2.
Listings by SMB were whole. So were those by NFS of 2,500 names in a quiet folder, or while names were only replaced, and none repeated a name. It breaks P26 and P163.

## The cause

Ganesha reads a batch of names, and looks each up. If one has gone, it fails the whole READDIR with `ENOENT`, as `strace` shows. glibc's `readdir` seems to take that for the end of a removed folder.
The manual said that this was an error, and only in 4.3. But 5.9 does it too.

## The fix

The node gives Ganesha 32 names at a time, and notes their attributes. If one has gone when that thread looks it up, it gets [a likeness](../../crates/mount/src/names/likenesses.rs): a made-up inode with those attributes, whose handle is stale.
So the listing goes on, and may have a name that went during it, as POSIX allows.

| Other option | Verdict |
|---|---|
| A setting of Ganesha | None is known |
| Give an error that makes the client try again | In a busy folder it may never finish. Not built |
| Hold off other nodes' changes during the listing | A workstation would slow the farm, and the hold ends after 3 s. Not built |

Linux 6.1 and 6.12 then listed 1,000 of 1,000 frames in 12 of 12 listings, by NFS 3, 4.0 and 4.1. By version 3, Linux 6.1 at first [never finished](nfs-listing-never-ends.md), which the early end had hidden.

## The cost

The node looks each name up once more. While Ganesha lists a folder, the gateway's kernel caches no new absence in it. [libnfs still gets an error by version 4](nfs-4-listing-gives-estale.md).

## The test

[`nfs-listing-ends-early`](../../tests/bugs/wrong/nfs-listing-ends-early.py) showed it before the fix, and passes now. With `LOCAL_DISK=FOLDER` it shows on ext4 too. The case `listing` of [`by-linux.py`](../../tests/bugs/by-linux.py) tries Linux's own clients.
