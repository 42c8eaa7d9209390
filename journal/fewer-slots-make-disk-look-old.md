# A volume that was formatted again with fewer slots was refused as old

## How it showed

The last node to leave had slot 3. After `format --force --slots 2`, every mount ended with "refusing an old or empty disk: its ledger is at 6, but the cluster has seen 8". Emptying etcd got round it.

An independent tester of the operator's tools found it.

## The cause

`format --force` keeps the ledger, since the cluster remembers its highest serial. That serial was in a slot past the new count, and nodes read only the volume's slots.

## The fix

`format` reads the whole ledger and its copies. If the highest serial is not in a slot that is left, it raises the newest record that is left to that serial.

Nodes could have read the whole table of copies instead. But after etcd had been emptied, serials would count on from the slots that are left, and a high one that nobody overwrites would vouch for any old copy of the disk.

## The cost

`format --force` reads 6 MiB more, and may write one record. Nodes, the format and the protocol are the same.

## The test

[`fewer-slots-make-disk-look-old`](../tests/bugs/wrong/fewer-slots-make-disk-look-old.py) failed without the fix. See also `the_highest_serial_is_carried_into_the_slots_that_are_left` in `crates/cluster/src/ledger.rs`.
