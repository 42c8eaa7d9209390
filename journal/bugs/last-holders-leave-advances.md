+++
status = "open"
class = "false-errors"
issue = "**A hot sparse file keeps up to 1 GiB of lent blocks if all the nodes that use it die together.** They count as used, though not against a quota, and read as zeros. Punch its holes, or copy it and delete the original."
scripts = ["last-holders-leave-advances"]
+++

# A hot file whose nodes all die keeps its advances

It is what the fix for [a dead host](dead-host-leaves-advances.md) has left. A model found it by reading, as it made that fix.

Only a host gives advances back. If no node with the deferred lock survives, the file is no longer hot, and has no host until it turns hot again. No data is wrong, and `fsck` finds the volume clean.

It is left to try to have any holder of the exclusive lock give back what the record lists. That holder's own cached pages may count on those blocks, so it must do so before it fills any.
A file that is only read from then on would still keep them.

[The script](../../tests/bugs/wrong/last-holders-leave-advances.py) is expected to fail.
