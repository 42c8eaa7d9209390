+++
status = "fixed"
+++

# `getxattr` gave `ESTALE` and then `ENOENT`, in place of `EIO`

## How it showed

A file that was open only for writing was freed while its node was fenced. `getxattr` on it gave `ESTALE` and then `ENOENT`, where `write` gave `EIO`.

## The cause

Such a request names the inode and no handle, so it missed the check for a broken handle. It was taken for a call on a path that had lost a race.

## The fix

A request that finds its inode freed gets `EIO` if the file is open on this node, since only a fencing lets that happen.

## The test

`tests/bugs/wrong/freed-file-gives-estale-after-fencing.py`.

## The cost

None.

## Attempts to break it

The script shows the bug at d1a19aa. By reading, only files count as open here, so a call in an open directory still starts over.
