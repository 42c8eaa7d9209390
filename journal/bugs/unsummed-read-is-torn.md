+++
status = "fixed"
+++

# A store that is still getting its checksums could give a torn sector

## How it showed

The store's test of power cuts found it, once, on a busy machine: a read beside other clients' writes gave a sector with parts of two.

## The cause

By reading. A read takes no lock, and counts on the sums to show that it has raced a change. In a folder from before checksums, the part that has none yet passes unchecked.

## The fix

That part is read under the lock that keeps changes out.

## The cost

Such reads take a worker and that lock, until the sums are made.

## The test

`no_power_cut_looks_like_rot_or_loses_what_was_durable`, unchanged. It shows this only rarely, so its passing does not prove the cause.
