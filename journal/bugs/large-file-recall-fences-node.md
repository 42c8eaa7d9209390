+++
status = "fixed"
+++

# A long recall was taken for a hang

## How it showed

With no fault, one `touch` of a 4 GiB file got the node fenced on which 96 programs had it mapped.

## The cause

One notification dropped the whole file, and the kernel needed over 5 s for it. Nothing showed progress meanwhile, so the node called itself hung, and the master blamed it.

## The fix

A long piece is notified 16 MiB at a time (`mount/src/cache/pages.rs`). While a recall lasts, the file system looks at the count of slices four times a second,
and passes any rise on to the master as progress (`fs/src/locking/state.rs`).

## The test

`large-file-recall-fences-node` in `tests/bugs/stuck`.

## The cost

By reading: a notification for each 16 MiB that a recall spans, and 4,096 at most. Beyond 64 GiB the slices grow.

## Attempts to break it

It was only read. A hung slice raises no count, and neither does a recall of one slice, so a hang is still noticed. No recall beyond 64 GiB was tried.
