+++
topic = "proof"
+++

# Planting bugs for the audit

The audit's judges had tests that feed them bad records. That does not show that its *load* would ever
produce one. So someone who had written neither the audit nor the file system planted bugs, in a build
that was never committed, each switched on by an environment variable. Every run had 4 nodes, seed 1 and
the `defer` policy, at load averages of 25 to 190. Each row is one run unless it says otherwise. With nothing
switched on, three runs passed and one found a real hang (the end of `bugs-found-by-the-audit.md`).

## Caught by the audit as it was (fb7f12c)

| Planted | Run | Caught by | How soon |
|---|---|---|---|
| A master drops one callback in 100 for an inode held in EX, and grants anyway | `calm`, 5 s | **Promise 1**, in the traces; then promise 2 | The same millisecond; 0.15 s |
| A master drops one callback in 1,000, and waits | `calm`, 5 s | No promise: the holder is fenced after 12 s. The run fails because healthy nodes were fenced and saw `EIO` | 12 s |
| The same, with no blame, and deadlines 20 s longer | `calm`, 5 s | **Promise 3**, a call never returned | At the end of the run, 40 s later |
| Names and attributes are never recalled | `calm`, 5 s | **Promise 2**, a stale size | 0.1 s into the load |
| Masters free a node's locks when it is marked dead | `cut-node-from-store` | **Promise 4**, in the traces; then 2, 1 and `fsck` | Within a millisecond; 25 ms for the first two |
| No write of the journal's task is forced | `kill-everything` | No recovery: a group header had a bad checksum | 60 s, the limit for recovery |
| The flush of a large commit is skipped | `kill-everything` | No recovery: inodes had bad checksums | The same |
| The record of a commit in two steps is not forced | `kill-everything` | No recovery | The same |

A skipped flush breaks the volume so badly that the run ends before anything is read back. So those three
say nothing about the check on synced data, and a gentler bug had to be planted for it.

## Missed, and what was added

| Planted | Why it passed | Added | Now |
|---|---|---|---|
| Pages that were filled read-only are never recalled | Every reader that kept a file open had opened it for writing too, and the mount fills such a file's pages as writable. The way that textures are cached was never checked. | Readers with read-only descriptors and mappings | Promise 2, 0.05 s into the load. With one recall in 10 skipped, after 1.1 s |
| One recall of names and attributes in 10 is skipped (20 s) | The probes' files change so often that they are deferred, and then their attributes are not cached. | Files and a directory that change only every 3 s | Promise 2, after 14.6 s |
| `fsync` of a file that is not hot does nothing | Another node read each change within milliseconds, which commits it. And a restarted writer could overwrite what it had lost before anyone looked. | Files that are synced every few milliseconds and read by nobody else; writers read before they start | Promise 2, at the first read after the restart. Caught in 4 of 5 crashes of everything, and in 1 of 2 crashes of a node: a loss needs the crash to come before the next commit |
| A survivor does not wait out a fenced node's lease | Every fault that got a node fenced also stopped its renewals, at least 5 s earlier. The lease was always over anyway. | `cut-node-from-all-but-store` | Promise 2, a stale size on the cut-off node, 4.8 s after the cut |

With the stronger audit, a survivor that never preempts the dead node's key was caught as promise 4, 7 s
after a cut.

All four misses have one cause. The load was built to make things race, and so it kept everything hot,
shared and writable, while much of the product's caching serves what is quiet, private or read-only.

## One recall in 100

One recall of read-only pages in 100 went unnoticed for 20 s, even with the read-only readers. A skipped recall of
a busy page is mended by the next, and the quiet pages had only about one recall a second between them. So each
node now rewrites 64 files in turn, which another keeps mapped: 80 recalls a second on 4 nodes, each of a page
that is read again before its next change.

The bug was planted anew in 470b464, and `calm` run with seeds 1 to 3. The old audit caught it once, after 7.6 s of
load. The new one caught it each time, after 2.0, 4.0 and 4.5 s. A first attempt, which also forgot that the page
was cached, was too coarse to tell them apart: both caught it within 3 s.

The first additions took each node from 12 client processes to 19, and the new fault changed what a seed draws in
`cuts`, `any` and `overlapping`. To repeat an earlier failure, use the audit of its own commit. The later ones
make it 25 processes, and six more kinds of fault.
