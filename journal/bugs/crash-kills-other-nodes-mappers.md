+++
status = "open"
class = "false-errors"
issue = "**If a node dies with a writable page of a file, that file's writable mappers are killed on every node on which it is locked**, as LMDB's users are, even if nothing was stored. Run them again."
no_test_yet = "`lmdb-loses-synced-commits` allows the kill. A test would have the dead node only read, and demand that the idler lives."
+++

# One node's crash kills a locked file's mappers on healthy nodes

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [keeping LMDB's commits](lmdb-loses-synced-commits.md), and breaks P17 and P262 as they were written. On a local disk one program's death kills no other.
A job that begins after the crash [can be killed too](late-locker-is-killed-for-old-crash.md), if an older mapper on its node locks nothing.

## The cause

A store sends no request, so nobody knows whether the dead node's page was dirty, and a mapper cannot be told in any other way.

## What is left to try

Nothing is known for a page that was stored to. A clean page could be recalled once it has been idle, which would make the needless kills rarer.
