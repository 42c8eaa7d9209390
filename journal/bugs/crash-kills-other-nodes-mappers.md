+++
status = "open"
class = "false-errors"
issue = "**If a node dies with a writable page of a file, that file's writable mappers are killed on every node on which it is locked**, as LMDB's users are, even if nothing was stored. Run them again."
scripts = ["crash-kills-other-nodes-mappers"]
+++

# One node's crash kills a locked file's mappers on healthy nodes

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [keeping LMDB's commits](lmdb-loses-synced-commits.md), and breaks P17 and P262 as they were written. On a local disk one program's death kills no other.
A job that begins after the crash [can be killed too](late-locker-is-killed-for-old-crash.md), if an older mapper on its node locks nothing.

## The cause

A store sends no request, so nobody knows whether the dead node's page was dirty, and a mapper cannot be told in any other way.

## What was tried

Commit 2e001f10 had a node give up its writable pages of each small locked file every 2 s, if another node had it open. The death of a node whose programs had rested for 4 s then killed nobody, in 12 of 12 runs.

It was undone. An independent tester showed that the timer also recalled pinned pages. With no fault, a direct read into such a mapping left old bytes there 9 times in 25 s, where the build before had none in 7,000 reads.
To give up only pages that have been found clean would make that rarer, but a pin can begin just after the look. A wrong byte is worse than a needless kill.

For a page that has just been used, [nothing can be known](dead-mapper-fails-others-sync.md#what-was-tried) after a power cut.

## The test

[`crash-kills-other-nodes-mappers`](../../tests/bugs/wrong/crash-kills-other-nodes-mappers.py) is expected to fail.
