+++
status = "fixed"
+++

# A small punch that wiped a later store

## How it showed

A program punched a few bytes on both sides of a page boundary, and then stored to them through a mapping. About 8% of its syncs gave `EIO`, and now and then the store was lost.

## The cause

Such a punch has no whole page, and `runs::overlap` took that empty run to overlap any run around it. When both edges were written back in one request,
`wait_to_store` therefore took them for pages that the wipe had missed, and let them go to the file ahead of the punch.

## The fix

Two runs overlap only if some page is in both.

## The test

`a_run_with_no_pages_overlaps_nothing`, and `tests/bugs/lost/small-punch-wipes-later-store.py`.

## The cost

None.

## What is left

The limits in [Punching beside stores](../punching-beside-stores.md#what-is-left) stand.
