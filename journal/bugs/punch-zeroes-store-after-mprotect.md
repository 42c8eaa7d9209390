+++
status = "open"
class = "lost-data"
issue = "**A punch wipes a store to a partly punched page, and `msync` returns 0**, if the mapping is made writable by `mprotect` during the punch. Punch whole pages, or wait for the call to return."
races = ["punch-zeroes-store-after-mprotect"]
+++

# A punch zeroes a store that follows an `mprotect`

Found by an independent tester of the fix for [stores to a punch's edge](punch-zeroes-edge-store.md). [The design](../detaining-a-late-fault.md#what-it-leaves) foresaw it by reading. Release 0.5.0 has it too.

## How it shows

Programs keep a mapping read-only between their stores. Each sees a punch's zeros with `pread`, makes its mapping writable, stores to the punched part of an edge, and calls `msync`. The byte is zero again afterwards, and no sync fails.
There is no fault. That breaks P2 and P275.

| Case | Punches | Stores wiped in silence | Runs |
|---|---|---|---|
| With the fix | 256 | 604 of 1,024 | 3 of 3 |
| The mappings are always writable (`CONTROL=1`) | 169 | 0 | 0 of 2 |
| 0.5.0 | 873 | 1,865 of 3,492 | 1 of 1 |

A new `mmap` in place of the `mprotect` lost nothing in over 300 punches.

## The cause

`mappers` in `crates/mount/src/linux/detention.rs` finds only the mappings that are writable at that moment. So nobody is detained, and `has_all_mappers` is true, which keeps `may_zero_stores` from failing the sync.

## What is left to try

Detain for every shared mapping that may become writable: any `s` in `maps`, or only those with `mw` among their `VmFlags`.

## The test

[`punch-zeroes-store-after-mprotect`](../../tests/bugs/lost/punch-zeroes-store-after-mprotect.py) is a race, which has shown it in every run.
