+++
status = "fixed"
+++

# A reader had another node's mapping emptied every 2 s

Stores to a mapping make no calls, so a hot file's host saw only the reader, and ended the deferral. That dropped all of the mapper's pages, and its next fault made the file hot again: five times in 12 s.

Before it cools a file, a host now asks the nodes that have said they may store whether they still have writable pages. It leaves out one that has been its only caller, since that is better off with the lock.
A new host has heard from none of them, and so can cool the file once.

`reader-keeps-emptying-mapping` failed before the fix. It also demands that the file cool once it is unmapped.
