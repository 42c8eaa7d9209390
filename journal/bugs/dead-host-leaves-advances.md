+++
status = "open"
class = "false-errors"
issue = "**A hot sparse file keeps up to 1 GiB of lent blocks if its host dies within 4 s of the last mapper's close.** They count as used, and read as zeros. Punch its holes, or copy it and delete the original."
scripts = ["dead-host-leaves-advances"]
+++

# A dead host leaves its advances with the file

Found while [testing the tiles](../testing-the-tiles.md).

A host gives [advances](../one-call-for-a-fault.md) back at its second review after the last fault, or as it resigns. A later host looks at them only when a node enters the record of losses or withdraws from it.
If every mapper has withdrawn when the host dies, nobody does either. So one crash is enough, and the blocks stay until the file is next changed while hot.

[`dead-host-leaves-advances`](../../tests/bugs/wrong/dead-host-leaves-advances.py) shows a file of 128 MiB that was only read, and keeps over 100 MiB. With no crash it keeps 512 bytes. No data is wrong, and `fsck` finds the volume clean.

It is left to try to have any holder of the exclusive lock give back what the record lists, since the record then has no other living node. That holder's own cached pages may count on those blocks, so it must do so before it fills any.
A file that is only read from then on would still keep them.
