+++
status = "open"
class = "false-errors"
issue = "**A job that stores through a mapping can be killed for lack of memory**, if it is within some tens of MiB of its cgroup's limit and the node has a large `memory`. Leave such jobs 128 MiB of room."
scripts = ["retained-pages-kill-job"]
+++

# Retained pages get a job killed in its cgroup

Found by an independent tester of the core.

## How it shows

A job's memory cgroup allows 256 MiB, and it has 224 MiB of its own. It fills a mapped frame of 128 MiB, and calls `msync` after each MiB. The kernel kills it for lack of memory. There is no fault. That breaks P19.

| Case | Killed |
|---|---|
| `--node-memory` of 1G or 4G | 6 of 6 |
| The default of 256M | 0 of 3, and 0 of 1 with 244 MiB of its own |
| The frame on a local disk (`LOCAL=1`) | 0 of 3 |
| The job has 128 MiB of its own (`CONTROL=1`) | 0 of 3 |

All runs had version 1 of cgroups, and no swap.

## The cause

By reading: each page that is written back is kept in a pipe, in case it is pinned (`crates/mount/src/pages/retained.rs`, `linux/shelves.rs`). It stays charged to the job, and reclaim cannot free it.
`tend_retained_pages` lets go only after 5 s, or at half of the limit. The limit grows with the node's memory, to 64 MiB.

## What is left to try

Begin the search at a few MiB whatever the node's memory, and hold write-backs until it has ended. Keep the larger room for pages that a search has found suspect.

## The test

[`retained-pages-kill-job`](../../tests/bugs/wrong/retained-pages-kill-job.py) is expected to fail.
