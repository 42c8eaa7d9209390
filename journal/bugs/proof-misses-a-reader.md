+++
status = "fixed"
+++

# The proof on one machine can miss a reader

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for farms with no agent](no-fence-agent.md) has left. The locks move, and the old pages can still be read. That breaks P3.

## The cause

The search for readers saw no descriptor in a socket, and a new era found mounts only through its own `/run`.

Both then showed on real mounts. So did a third case, found by reading the code while fixing these: only two threads of each process were looked at, and any thread can have its own table of descriptors.

## The fix

The search looks at every thread, and counts any socket that has descriptors queued, since the kernel does not say which they are.

A new era on one machine lists the [badges](new-container-waits-for-proof.md#the-fix) of the cluster's mounts. It waits for each that has no proof file in sight, until that has gone or its node has joined the era.
To demand a proof for each slot would not do, since the ledger does not say whose a slot was.

## The cost

An unrelated socket with descriptors that nobody takes holds such a node's locks. A dead mount from another `/run` holds up a new era until it is unmounted, even if it is clean. An operator's word ends either wait.

[A ring with no descriptor and no mapping](unlisted-ring-is-not-seen.md) is still missed.

## The tests

[`proof-misses-a-reader`](../../tests/bugs/lost/proof-misses-a-reader.py) and [`new-era-misses-a-mount`](../../tests/bugs/lost/new-era-misses-a-mount.py).
