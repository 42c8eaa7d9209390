+++
status = "fixed"
+++

# A timer took a locked mapping's pages in the middle of a direct read

## How it showed

An independent tester of fixes found it in trying to break [the giving up of a locked file's pages](crash-kills-other-nodes-mappers.md). It broke P19 and P37, with no fault, and was in no release.

A job locked and mapped a file of 1 MiB, which another node only had open, and read into the mapping from another file system with `O_DIRECT`. In 25 s, 9 of 8,444 reads returned in full while the mapping had older bytes, and `msync` then gave `EIO`.
With no lock, or with the build from before that change, none of about 7,000 did. The file had the last read's bytes in the end.

## The cause

Every 2 s the node recalled such a file's writable pages, whether or not they were in use. So a file that nobody else touched had [late stores](late-store-is-merged-late.md).

## The fix

The timer was taken out again. So [a resting mapper's crash kills others](crash-kills-other-nodes-mappers.md) as before.

## The cost

None beyond the kills that the timer had spared.

## The test

[`locked-mapping-drops-direct-read`](../../tests/bugs/wrong/locked-mapping-drops-direct-read.py). It showed the bug within its first 1,000 reads, in both of two runs.
