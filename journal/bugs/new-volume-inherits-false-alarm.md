+++
status = "fixed"
+++

# A new volume reported the loss of the last one on its folder

## How it showed

A second reader found it. A node crashed with changes, and another volume was then mounted on its folder. The first `syncfs` there gave `EIO`.

## The cause

The mark and the lists in `/run` are named after the mount point, and did not say whose volume they were.

## The fix

A file beside them names the volume. Another volume's records are put aside, and come back when it does. Those of 0.5.0 name none, and are inherited as before.

## The cost

A few files in `/run` for each volume that a folder has had.

## The test

[`new-volume-inherits-false-alarm`](../../tests/bugs/wrong/new-volume-inherits-false-alarm.py), which now also brings the first volume back and demands its error.
