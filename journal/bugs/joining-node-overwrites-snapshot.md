+++
status = "fixed"
+++

# On Ceph, a node that mounts beside a snapshot writes into it

## How it shows

A model found it, as a tester of release 0.7.0. One request of a mounting node was a quarter of a second late. Files in a confirmed snapshot then changed or vanished, and `fsck --snapshot` was clean.

## The cause

librbd reads an image's size and snapshots before it begins to watch the image, and does not read them again. A change in between is never heard. The hold has only members learn of snapshots.

## The fix

`Image::open` compares each handle that can write with a fresh reading, once its watch stands. If they differ it calls at the header, which has librbd read it again. That covers a rejoining node, the guarded handle and the tools too. A new member also learns of snapshots once it is in, in case it was cut off from Ceph meanwhile.
Opening the image again was tried first on paper. It never ends if each opening meets a snapshot, as in the test.

## The cost

One more reading of the header for each opening, and nothing in a task.

## The test

[`joining-node-overwrites-snapshot`](../../tests/bugs/lost/joining-node-overwrites-snapshot.py)

A second model read the fix for ways to break it, and found none.
