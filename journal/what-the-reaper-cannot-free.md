+++
topic = "files"
+++

# What the reaper cannot free

Two faults, both found by reading, and then shown by the scripts in `crates/sim/tests/scripts/reaping.rs`.

**A damaged group.** The reaper took each list from its start, and stopped at the first error. So one bad
group header kept everything after it allocated, and was logged twice a second. Now the reaper goes through
each list with a cursor, and the node remembers damaged groups until it next mounts. Their items stay
listed, and are freed once the group can be read. Dropping the items was the other option; it would have
thrown away the only record that those blocks are free.

**An orphan whose lock does not come.** The node that looks after vacant slots limited its turn by a count
of batches, but one orphan could wait 26 s for its inode's lock, with the slot's lock held all the while. A
node that joined into that slot waited too. The turn is now limited by time, a second for each of the three
lists. Every step is a transaction, so it can be dropped anywhere.
