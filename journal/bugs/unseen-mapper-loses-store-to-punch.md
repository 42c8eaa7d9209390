+++
status = "fixed"
about = "a clear error"
+++

# A punch wiped the store of a mapper that it did not find

## How it showed

A process that the search for mappers had missed stored after the punch could be seen, and before the wipe. On an edge that store was lost in silence.
It was found by reading. The tests then lost 136 stores in 131 punches through another mount's passthrough, and 16 in 20 on Linux 6.1.

## The rule

**A search counts only where it is exact.** Elsewhere the pages are asked: after the wipe, and before the detained threads go on, the edges are recalled. The next sync gives `EIO` if one is dirty, or if the wipe dropped a dirty page. No detained call excuses either.
A punch whose pages nobody asks for meanwhile has neither a search nor an error.

| The mapper | |
|---|---|
| Lengthens its mapping with `mremap` | [Found](punch-zeroes-store-after-mremap.md) |
| Maps through an overlay | It cannot store. Linux 7.3 refused the volume as an upper layer, and a lower layer is never written |
| Maps through another FUSE mount's passthrough | **An error.** The kernel opens a handle of ours for it, and the stack of that open shows so. A stack that cannot be read counts too |
| Makes a new mapping, before Linux 6.6 | **An error.** No page is dropped, so nothing tells of it |
| Makes a new mapping, from 6.6 on | That drops the file's pages, so the next fill searches again. Plain readers shared one search, and no longer do once a detained thread could excuse a dirty page |
| Stands still in `mmap`, having dropped the pages | **Found.** The search adds each process that has a thread awake, and a descriptor for reading and writing |

## The cost

Each `O_RDWR` open of an existing file reads its caller's stack, on a kernel that has passthrough. Before 6.6, or while a file is passed through, a store that races a punch can fail the next sync though it was kept.

## Options

Only the first was built.

| Option | Against it |
|---|---|
| Fail the sync whenever an edge was handed out (877ce0f8) | A mere read then gave `EIO` on 6.1, in three of the first 34 seeds of `old-sizes`. We had guessed that it would be rare |
| Refuse a punch while the file can be mapped writable | `fallocate(1)` opens with `O_RDWR`, and one handle can be in any number of processes |
| Go by dirty edges on every kernel, and read no stack | A detained call may have stored too, and to excuse that needs an exact search |
| Claim the greatest depth of stacking, so that the kernel refuses passthrough | It would refuse overlays too |
| Detain whoever maps a file of any other FUSE mount | It stops programs that have nothing to do with the file |
| Wait for each process's `mmap` to end, by reading its memory | That call may be waiting for the very fill that waits for the search |

## The tests

[`unseen-mapper-loses-store-to-punch`](../../tests/bugs/lost/unseen-mapper-loses-store-to-punch.py) and [`guest/punches`](../../tests/guest/punches.sh) fail without the fix.
The first meets the dirty edge. The second's mapper is awake with a descriptor, so it is found, and its stores are kept.
The last two rows of the first table are by reading: no test has lost a store in those ways. A unit test checks whom the search adds.
