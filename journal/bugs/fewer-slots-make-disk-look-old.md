+++
status = "fixed"
+++

# A volume that was formatted again with fewer slots was refused as old

## How it showed

An independent tester of the operator's tools found it. The last node to leave had slot 3. After `format --force --slots 2`, every mount ended with "its ledger is at 6, but the cluster has seen 8".

## The cause

`format --force` keeps the ledger, since the cluster remembers its highest serial. That serial was in a slot past the new count, and nodes read only the volume's slots.

## What was tried

`format` was made to carry the highest serial into a slot that is left, and the script passed. But a tester of that fix showed that the refusal had been hiding something worse.
After a crash, the view still had dead members in the slots that were gone. Their replay failed for ever, so the new volume took data, and then stopped when a master died. That happened in five of five runs, and the fix was taken out again.

Nodes could read the whole table of copies instead. But after etcd had been emptied, a high serial that nobody overwrites would vouch for any old copy of the disk.
The first fix could also be joined with treating the replay of a slot that is gone as done. That is one more case in which a journal is not replayed, for the sake of a rare wish, so it was not built.

## The fix

`format --force` refuses fewer slots than the ledger has records for, before it writes anything. That holds for the default number too. It says how many it takes, and that whoever wants fewer must empty etcd and format a blank disk.

## The test

[`fewer-slots-make-disk-look-old`](../../tests/bugs/wrong/fewer-slots-make-disk-look-old.py) used to assert that the format succeeds. It now asserts the refusal, that the files are still there, and that the volume mounts twice after each way out.
