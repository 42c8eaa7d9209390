+++
topic = "kernel"
+++

# Sizes that come late

These fixes were not enough, and [one gate for sizes](one-gate-for-sizes.md) has replaced them.

**How we knew.** Our own fsx test has one node do the work while another only takes the file away. This time fsx was changed, outside
the repository, to make each operation through one of four nodes at random, and to check a long-lived mapping and a cached read on
each. Beside it, a program on every node kept calling `futimens`, `read` and `fsync` on the same file, which keeps it hot. Then,
on a machine with a load of 200 to 450, 3 of 10 such runs of a minute failed: two with `SIGBUS` just after an `fstat`, and one with
other bytes than it had stored. None of the 6 without the `futimens` did.

## A size that is too small

Reading the kernel showed why. It drops the attributes in the reply to a `stat` if it has heard anything newer, and we had leant on
that. But it installs those of a `chmod`, a `utimes`, a truncate or a `link` whenever the caller next runs, and an `O_TRUNC` likewise
sets zero. If another node has grown the file by then, and a local program has mapped the new pages, they are thrown away, dirty
or not. With the caller starved on purpose, a `chmod`, a `link` and an `O_TRUNC` each lost a store
(`a_store_survives_a_reply_that_is_taken_in_after_the_file_has_grown`).

The first three options were only reasoned about.

- *Reply with a huge size*, which the caller never sees. But `sendfile` and the position after an append go by it.
- *Hold back writable pages until the caller has run.* The caller takes each page's lock to throw it away, so it would wait for the
  read that waits for it.
- *Keep the file from growing.* A hot file's lock is shared with every other node.
- **Show the kernel no other size until the caller has run** (3745da8). A page beyond the kernel's size cannot be touched, and a `stat`
  that waits holds no page. A lookup would hold its directory, so its attributes are made to be dropped instead. The proof that a thread
  has run is the one that [names](recalling-names.md) use.

Afterwards eight runs of 200 s, all with the `futimens`, made 122,000 operations with no failure.

## A size that is too great

With more kinds of calls beside it, fsx then failed in another way: `fstat` gave the right size, and `SEEK_END` an older and greater
one. That was 5 runs of 8 under bounce and 1 of 8 under deferral. I suspected the fix above, but 54da856 did it too, in 2 of 8.
`lseek` asks for the attributes and then reads the kernel's own size, so a dropped reply leaves the old one. We could raise that size
([recalling-pages.md](recalling-pages.md)), but no notification lowers it.

- *Avoid whatever gets a reply dropped.* Reasoned about: any recall of a page does, and any local write.
- **`stat` the file through our own mount until the kernel has kept the answer** (8073195), while the caller's request waits.
  `AT_STATX_DONT_SYNC` reads the kernel's size without asking us. It is done only for an open file that the kernel may have been told
  was longer, and given up after 5 s.

The same 16 runs then passed, with 170,000 operations.

## Left as it is

- A punched range is zeroed in the kernel's cache just as late. That was found by reading, needs another node to write those very
  bytes during the call, and has since been [dealt with](punching-beside-stores.md).
- In those 16 runs one `link` failed with `ENOENT`. The likely cause, by reading: after an `unlink` the kernel takes one off its own
  count of links, which a `stat` has just brought up to date, and it will not link a file that has none.
