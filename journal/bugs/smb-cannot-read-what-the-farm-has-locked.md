+++
status = "fixed"
+++

# A workstation cannot read by SMB what the farm has locked

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

A job holds a record lock on its log. A read by SMB gives "file lock conflict", though the lock is advisory. It takes no fault.

## The cause

That of [the save that empties its file](smb-save-beside-farms-flock-empties-file.md).

## The fix

The same setting.

## The test

[`smb-cannot-read-what-the-farm-has-locked`](../../tests/bugs/answers/smb-cannot-read-what-the-farm-has-locked.py) shows it on release 0.7.0, and passes now.

A second model read the fix and ran its script, and found nothing. It made no attack of its own.
