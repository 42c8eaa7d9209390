+++
status = "fixed"
+++

# A new job was killed for a crash from before it began

## How it showed

An independent tester of the fix found it. Another program on its node had kept the file open for reading and writing, and had never mapped it.

## The cause

[The count of dead storers](lmdb-loses-synced-commits.md) was taken only when the file first became mappable.

## The fix

It is taken again at each open, until the node has had a page of the file or has locked it. By reading, a newcomer is still killed beside an older mapper that [locks nothing](shared-page-hides-loss.md).

## The cost

None.

Still open: [one node's crash kills a locked file's mappers on healthy nodes](crash-kills-other-nodes-mappers.md).

## The test

[`late-locker-is-killed-for-old-crash`](../../tests/bugs/wrong/late-locker-is-killed-for-old-crash.py).
