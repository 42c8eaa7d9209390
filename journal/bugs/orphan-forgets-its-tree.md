+++
status = "open"
class = "wrong-data"
issue = "**A tree's first count misses a deleted file that is still open**, if its folder has gone too, or the node that deleted it has stopped since. Its owner's quota does count it."
stories = ["quotas::a_trees_quota_covers_the_orphans_of_a_vacant_slot"]
+++

# A tree's first count misses an open file whose last folder nobody knows

## How it shows

A model found it while it fixed [the count of nameless files](quota-misses-nameless-files.md), of which it is the rest.

A job has a file open, another node deletes it and stops, and then the tree gets its first quota. The file stays in the tree that it had, if any, and can grow past the new limit.
The same follows, by reading, if the file's folder has been removed. Promises: P370, P372.

## The cause

A file's inode does not name its directory, and an orphan's item has no value. Only the memory of the node that took the last name says where it was.

## What was tried

That memory, which covers a job's own scratch file. To store the directory in the orphan's item would outlast the node, but 0.7.0 takes an item with a value for damage, so it needs a feature of the format.
A removed folder would also have to pass its parent on. Neither was built.

## The test

The story `a_trees_quota_covers_the_orphans_of_a_vacant_slot` is expected to fail.
