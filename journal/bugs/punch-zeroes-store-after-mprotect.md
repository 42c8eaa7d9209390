+++
status = "fixed"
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

`mappers` in `crates/machine/src/linux/detention.rs` finds only the mappings that are writable at that moment. So nobody is detained, and `has_all_mappers` is true, which keeps `may_zero_stores` from failing the sync.

## The fix

A punch detains every process with a shared mapping of its range, writable or not.

## The cost

Programs that only read through such a mapping are stopped for the punch too, and [can get `EINTR`](punch-interrupts-mappers-wait.md).

## The test

[`punch-zeroes-store-after-mprotect`](../../tests/bugs/lost/punch-zeroes-store-after-mprotect.py) is a race, which has shown it in every run.
