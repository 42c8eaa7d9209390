+++
status = "fixed"
+++

# A listing by NFS 3 never ended while its folder was changing

## How it shows

It was found while [another bug of listings](nfs-listing-ends-early.md) was being fixed, and was at first blamed on that fix. But a folder whose time is merely set shows it without.
Linux 6.1 listed 1,000 names in 0.5 s. While the farm touched the folder every 2 ms, it asked for the first names again and again, until the touches stopped after 24 s.

## The cause

Ganesha asks clients for answers of 16 KiB, which hold about 110 names. The client seems to need 127 to fill a page of its cache, and to empty a page that is not full whenever the folder has changed.

## The fix

The manual has `PrefReaddir = 131072;`, which has room for a page of the longest names. The same listing then took 2.3 s.

## The cost

None that was seen.

## The test

[`nfs-listing-never-ends`](../../tests/bugs/hangs/nfs-listing-never-ends.py) checks the size that the gateway asks for. The case `listing` of [`by-linux.py`](../../tests/bugs/by-linux.py) shows the hang itself.
