+++
status = "open"
class = "wrong-data"
grave = true
issue = "**A listing by NFS can miss most or all of a folder, with no error, if the farm removes or renames a name in it meanwhile.** Keep drafts in another folder, or list by SMB."
races = ["nfs-listing-ends-early"]
+++

# A listing by NFS ends early, with no error

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. With 1,000 frames and some hundreds of drafts a second coming and going, `os.listdir` on Linux 6.1 and 6.12 gave from 0 to 125 frames in 18 of 18 listings, by NFS 3, 4.0 and 4.2.
Listings by SMB were whole. So were those by NFS of 2,500 names in a quiet folder, or while names were only replaced, and none repeated a name. It breaks P26 and P163.

## The cause

Ganesha reads a batch of names, and looks each up. If one has gone, it fails the whole READDIR with `ENOENT`, as `strace` shows. glibc's `readdir` seems to take that for the end of a removed folder.
The manual said that this was an error, and only in 4.3. But 5.9 does it too.

## What was tried

No setting is known to cure it. A Ganesha that skips such a name would. So might a node that answers an NFS server's lookup of a name which it has only just listed to it. Neither was tried.

## The test

[`nfs-listing-ends-early`](../../tests/bugs/wrong/nfs-listing-ends-early.py) is expected to fail, and passes with `CONTROL=1`. It needs a machine that allows its filter.
