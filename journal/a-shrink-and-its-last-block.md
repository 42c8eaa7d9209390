+++
topic = "files"
+++

# A shrink and its last block

**The problem.** The bytes past a file's end in its last block are cleared when that block is next
written. File data reaches the disk before, or beside, the record of its commit. So if one commit held
both a shrink and such a write, a crash could keep the zeros and lose the shrink: the old size came back,
with zeros where synced bytes had been. Any write to that block did it, and so did growing the file.

Random seeds cannot see this. Their model takes a truncate to be a zeroing and a change of size, which a
crash may keep or lose apart. My first script missed it too: the `fsync` before it had left a copy of the
block in the journal, and replay put that back. With one more commit between,
`a_shrink_that_a_crash_undoes_gives_the_synced_bytes_back` failed.

**Options**, of which only the last was built or tried.

1. *Commit at every shrink.* It charges truncates that are never followed by a write, and a call that
   runs out of time or a concurrent write would slip past it.
2. *Move the tail to a new block.* A truncate or an overwrite could then fail for lack of space.
3. *The transaction that writes the last block waits*, if the size in the newest sealed record is greater
   than the current one. It needs no new state, and costs a commit only in the dangerous case. `O_TRUNC`
   leaves no last block, and so never pays.
