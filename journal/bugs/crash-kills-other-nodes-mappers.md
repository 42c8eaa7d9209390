+++
status = "open"
class = "false-errors"
issue = "**If a node dies with a writable page of a file, that file's writable mappers are killed on every node on which it is locked**, as LMDB's users are, even if nothing was stored. A node gives up the pages of a small locked file within 4 s of their last use. Run them again."
races = ["crash-kills-other-nodes-mappers"]
+++

# One node's crash kills a locked file's mappers on healthy nodes

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [keeping LMDB's commits](lmdb-loses-synced-commits.md), and breaks P17 and P262 as they were written. On a local disk one program's death kills no other.
A job that begins after the crash [can be killed too](late-locker-is-killed-for-old-crash.md), if an older mapper on its node locks nothing.

## The cause

A store sends no request, so nobody knows whether the dead node's page was dirty, and a mapper cannot be told in any other way.

## What was tried

Every 2 s, a node now gives up its writable pages of each locked file that another node may have open, if they are at most 256 (`mount::pages::settling`). It leaves the record within 2 s more.
So only the death of a node that has used the file in its last 4 s kills anybody, where the last user's did however long it had rested. That costs a busy program one more fault and two commits in 2 s.

For such a recent page [nothing is known](dead-mapper-fails-others-sync.md#what-was-tried).

## The test

[`crash-kills-other-nodes-mappers`](../../tests/bugs/wrong/crash-kills-other-nodes-mappers.py) is a race, since the page can be given up just before the crash. [`idle-mapper-kills-others`](../../tests/bugs/wrong/idle-mapper-kills-others.py) has the case that is cured.
