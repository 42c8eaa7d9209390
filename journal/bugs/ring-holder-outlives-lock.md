+++
status = "fixed"
+++

# A holder whose ring has the file outlives its lock

Found by an independent tester of the core.

## How it showed

A job takes a `flock`, registers the file by `IORING_REGISTER_FILES`, and closes the descriptor. It still has the lock: another node gets `EAGAIN`.
Its node is fenced and rejoins, and kills nobody. The other node takes the lock, and syncs a change to the file that the lock guards. The job then overwrites that, with no error.

It showed in 3 of 3 runs. With the descriptor left open the job was killed in 3 of 3. It takes one fault and a rare call, and breaks P30 and P260.
Unlike [a holder that is taken for a reader](holder-is-taken-for-reader.md), this is the living process that took the lock, and the file has no other handle on its node.

## The cause

The search saw only descriptors and mappings, and cleared a process that had neither, even if it had taken the lock.

## The fix

`fdinfo` shows that a ring has registered files, and that a socket has descriptors queued. If the taker or another process of its user has either, it [counts as a holder](../finding-holders-exactly.md#doubt) unless the description closes with the known holders.

## The cost

Such a process dies though it holds nothing, if the description stays open elsewhere or has no tag.

Still open: [a lost lock kills processes that never worked under it](lost-lock-kills-bystanders.md).

## The test

[`ring-holder-outlives-lock`](../../tests/bugs/lost/ring-holder-outlives-lock.py) fails without the fix.
