+++
status = "fixed"
+++

# A zeroing that ran out of time was left half done

## How it showed

An independent reader of the code found it, in release 0.5.0. With the store away for 25 s, a zeroing gave `EIO`, and had zeroed 1,024 of 30,000 extents.

## The cause

The second half of a punch is written never to give up, but the mount dropped it at the call's deadline.

## The fix

The call still fails in time. The work goes on under the file's lock, and fills of the range wait for it.

## The cost

The file stays locked until the disk is back and the work is done. A crash can still leave it done in part.

## The test

[`deadline-leaves-punch-half-done`](../../tests/bugs/wrong/deadline-leaves-punch-half-done.py).
