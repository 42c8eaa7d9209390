+++
topic = "files"
+++

# Names in a hot directory: two journals, exactly once

**The problem.** A create changes a directory and an inode. In a hot directory the first belongs to
the host and the second to the creator, each with its own journal. Either node can die between the two,
and the creator must be able to ask again without creating twice.

**Options.** The third was built. The others were reasoned about only.

1. *The host makes the inode too*, in one transaction. But the creator is about to write to the file,
   so every create would be followed by a dirty handoff, three forced writes at the busiest node.
2. *Receipts in the directory*, and an intent in the creator's slot. Recovery must then find the
   receipt, so it can never be cleared safely, and the name may have been renamed since.
3. *An unsure link in the inode.* The creator commits the inode with a note: "I have one more link if
   this name in that directory stands for me". The note is true before and after the host's commit.

**Why the third.** Every change to a name must hold the named inode's lock anyway, for its link count
or its change time. So nobody can disturb the name before settling the note, and settling is one lookup.
The same fact makes retries safe with no receipt: if the name stands for my inode, I was done before.
Unlinking is the same note, with the count lowered first. fsck needs no special case beyond the rule.

**A request that is still on its way** could make the lookup wrong a moment later. So each request names
the host's tenure of its lock, and is refused under any other. Whoever settles a doubt first makes the
tenure change, by taking the host lock.

**Something for nothing.** Since no name changes without its inode's lock, a node that has that lock can
cache the name, although the directory allows no caching. A node renames and deletes its own files
without looking them up at the host.

**What hosts do not do.** Hard links, exchanges and renames between two directories make the caller the
host of what it needs, for one local transaction. That costs a handoff, but it keeps one code path for
the cases that are hard to get right, and it is the same path that a node takes when it cannot reach
the host. Hosts have [since taken on](moves-between-hot-directories.md) links and moves of files.

Most changes to the names of files now [go by claims](claims-on-names.md), and need no unsure link.
