+++
status = "fixed"
+++

# A removal that is resumed can gain root's rights

## How it shows

A user removes a tree that holds a folder of root's. While the removal waits, root runs `chown -R root` over `.removals`. The next `--resume` deletes root's files too. This was seen on a real cluster.
By reading, the same follows if root asks without its capabilities, as from a confined service, and the timer resumes.

## Cause

A record's owner alone said whose rights it had.

## Fix

A record has the set-user-ID bit, which any `chown` clears, and a file without it is no record. To name the user in the record would cover the accident, but not a user who writes "root" there and waits for a `chown`.
A root without `CAP_DAC_OVERRIDE` or `CAP_FOWNER` is refused.

Also, a file in `.removals` that had a lease or was immutable made `--status` fail for root. It is now passed over.

The tests are in `crates/cli/tests/real/removals.rs`.
