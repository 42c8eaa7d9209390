+++
status = "fixed"
+++

# A punch zeroed a store that followed an `mremap`

It was found in the search for a test of [the mapper that is not found](unseen-mapper-loses-store-to-punch.md).

## How it showed

A program maps only the start of a file. It sees a punch's zeros through a cached read, lengthens its mapping with `mremap`, and stores to the punched part of an edge. In 113 punches, 92 stores were wiped, and no sync failed.

## The cause

The search for mappers found only those whose mappings covered the range. A new `mmap` makes the kernel drop the file's pages, so its mapper has to ask for them. `mremap` drops none.

## The fix

A punch detains every process with a shared mapping of any part of the file. More programs can therefore [be interrupted](punch-interrupts-timed-wait.md).

## The test

[`punch-zeroes-store-after-mremap`](../../tests/bugs/lost/punch-zeroes-store-after-mremap.py). Its first form showed nothing: a reader that is opened after a mappable handle bypasses the page cache, and so waits for the whole punch.
[The test of `mprotect`](punch-zeroes-store-after-mprotect.md) opened its readers so too. Both now open theirs first.
