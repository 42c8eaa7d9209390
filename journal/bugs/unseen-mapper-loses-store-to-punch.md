+++
status = "open"
class = "lost-data"
issue = "**A punch can wipe, with no error, a later store by a mapper that its node does not find:** one that maps the file through another FUSE mount's passthrough, or makes its mapping during the punch, above all before Linux 6.6. Do not punch pages that are in use."
no_test_yet = "It was found by reading. It needs a FUSE server that passes the file through, or Linux 6.1 on two processors, and a store that lands between a punch's reply and its wipe."
+++

# A punch can wipe the store of a mapper that it does not find

## How it shows

A process that the search for mappers has missed stores after the punch can be seen, and before the wipe. On an edge of the punch that store is lost in silence.
Within the range the next sync fails, unless a detained call has made a page dirty in the same wipe: [the rule that ended a false `EIO`](../stores-before-a-punch.md) then takes both for that call's.

| The mapper | |
|---|---|
| Lengthens its mapping with `mremap` | Shown, and [fixed](punch-zeroes-store-after-mremap.md) |
| Maps through an overlay | It cannot store. Linux 7.3 refused the volume as an upper layer, and a lower layer is never written |
| Makes a new mapping, from Linux 6.6 on | That drops the file's pages, so the next fill searches again. By reading, it is missed only if it stands still within `mmap` for the whole of that search, on a kernel whose `maps` does not wait for it |
| Makes a new mapping, before 6.6 | **Open.** No page is dropped |
| Maps through another FUSE mount's passthrough | **Open.** Its `maps` names that mount |

## What is left to try

- Refuse a punch while the file can be mapped writable on its node. That is exact, but `fallocate(1)` opens with `O_RDWR`, so hardly any punch would work.
- Recall the edges before the detained threads go on, and fail the next sync if one comes back dirty. That needs no search. The puncher's own next store must be told apart, and the case beside a detained call would remain.
- Fail each writable fill until the wipe is over, and have the tracer swallow the `SIGBUS`, so that the instruction is tried again. No page could then be stored to early. Reads through the page cache would need another cure.
