+++
status = "limit"
class = "lost-data"
grave = true
issue = "**A store to a pinned page of a mapping can be lost, though `msync` returns 0**, if a driver keeps the pin after its `ioctl` has returned, and the pin outlasts a flood of stores or a lapse of the lease. So can a slow asynchronous read from NFS. Read into a private buffer."
no_test_yet = "It needs a device whose driver keeps a pin between calls, or the kernel's NFS client."
+++

# A store to a pinned page of a mapping is lost, though `msync` returns 0

## How it shows

A store to a pinned page of a mapping is lost, though `msync` returns 0, if a pin that the daemon cannot see, such as an `ioctl`'s, meets a flood of stores, or the page could not be retained, as when the node's lease lapses. Read into a private buffer.

## The cause

The daemon retains written-back pages until a search finds no call that may have them pinned.

- The search misses some calls. While the kernel counts any pin, their pages are kept all the same, but only until half of the room is taken, or one page has been dropped 128 times.
  The kernel does not count an asynchronous read from NFS, whose page goes after five seconds, or after it has been dropped six times.
- A search that users have blocked [counts against the files of those whom it passed over](users-in-league-lose-pinned-store.md#what-is-left), but not against a file that another user opened for them.
- The supervisor retains [4,096 of the pages that it acknowledges](ended-read-loses-pinned-store.md), and only until it hands the mount back. A pin on any other, or one that lasts longer, is reported if the next search sees it,
  or [if its descriptor is still open](paused-daemon-loses-pinned-store.md).
- Before Linux 6.16, the supervisor retains none, nor can the daemon under a program's write lease, or beside a `syncfs` once the mount point has gone.
- Nothing is kept of a file that has been unmapped and closed, or of a page's part past the file's end.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

Retaining pages, [heeding the kernel's total of pins](counted-pin-loses-store.md), and two looks after a lapse, [for pins](pin-outlasts-paused-daemon.md) and [for descriptors](paused-daemon-loses-pinned-store.md), each cured some cases.

- **Failing the sync whenever pages are given up while the kernel counts a pin.** A trial build passed the script. But one buffer that was registered with an `io_uring` then failed three of three plain floods of stores,
  which all succeed now. A graphics card keeps such pins for good, so that build was not kept.
- **Asking the kernel to evict the pages.** `/proc/kpagecount` counts only mappings, but eviction tests the page's own count. On a small FUSE server, `MADV_PAGEOUT` and `POSIX_FADV_DONTNEED` left exactly the pinned page of 256.
  With a second process that mapped them, all 256 stayed. Nor does it say anything of a page that has been dropped already, as the script's has.
- **Reading `/dev/fuse` with `splice`.** On the same server, the pipe then held the written page itself, and showed a later store to it.

- **Eviction again, on a real mount** (c8fc45a9, taken out by bb0bda1c). One page was pinned, and 3,840 were flooded and synced.

  | Evicted with `POSIX_FADV_DONTNEED` | Unpinned pages that stayed | The pinned one |
  |---|---|---|
  | As the daemon would find them | 3,840 | Stayed |
  | Once the program itself had unmapped them | 0 | Stayed |
  | After a second `mmap` | 0 | Gone |

  So the test works only if the daemon unmaps pages in other processes, which would be a new way of reaching into them. Even then it is not exact. The daemon must let go of its frame first,
  and a pinned page that the kernel drops in that moment, with no request, looks like one that was evicted.

[Write-backs are now read that way](../splicing-write-backs.md), by the supervisor too. That ended the cases of a lease, of a `syncfs`, and of a pin that ends during a lapse.

## Why it is a limit

1. A program can write back more pages than the node has memory, so retained pages must be let go while their file is still mapped.
2. Linux does not say whether a given page is pinned. It has only the machine's total, and the tests by eviction above. A page that has come from `/dev/fuse` cannot be stolen from its pipe, which rules out that test too.
3. A store to a page that has been dropped and let go runs no code of ours, and changes nothing that we can read.

So when such pages go, the node must either fail the sync or say nothing. Failing it whenever the total is not zero was built, and is the only exact rule. It failed three of three plain floods beside one unrelated pin,
and the total was not zero in 30 of 30 samples of a busy machine. That breaks the promise of shared writable mappings for every program, to protect those few. Linux itself refuses a driver that declares its pin on such a page to be long.

The supervisor could pass its frames to the daemon, which would keep an unseen pin through a lapse for as long as there is room. That was not built.

## What was cured

A counted pin now keeps a file's pages through a flood, and fails the sync if they do not fit, whenever some process can be hiding that pin: one that maps the file and has a context for AIO, a ring at work or a thread in an `ioctl`,
or any thread that sleeps in `process_vm_writev`. The first kind also fails the sync after a lapse.

The trial that heeded every counted pin was not restored. On a busy machine with no graphics card, the kernel's counts of pins taken and released differed in 30 samples of 30. So nearly every large flood would fail there.

Heeding every ring failed `msync` in 2 of 6 runs of `ring-read-overwrites-mapped-file`. So a ring counts only while its completions differ from its submissions, which also clears the old entries of an idle one.
By reading, requests that complete many times can make the two agree by chance. That ring's pins are then heeded only while there is room.

A first version gave up all of such a file's pages, and so lost a store under a read that it had seen, which `blocked-searches-lose-pinned-store` caught. Those pages are now spared.

The cost is more of [another false error](suspect-flood-fails-sync.md). Writebacks also wait a second for room each time. The real test of transfers, which usually takes 21 s, took 81 s on an overloaded machine.

## The test

[`unseen-pin-loses-store`](../../tests/bugs/lost/unseen-pin-loses-store.py) and [`strangers-pin-loses-store`](../../tests/bugs/lost/strangers-pin-loses-store.py) guard what was cured. The other cases are by reading.

An idle ring's entries [are heeded again](polling-ring-loses-pinned-store.md) now. By reading, a ring whose counts agree by chance, and whose read's entry has been used again, still hides its pin in a flood.
