+++
status = "open"
class = "false-errors"
issue = "**A program is killed for lost stores that then turn out to have survived**, if its node is fenced while the disk is away, or after a pause during a sync. Check the file, and run the program again."
scripts = ["surviving-stores-kill-mapper"]
+++

# A mapper was killed though its last store survived

## How it shows

[The outside recorder](../promise-checks.md#up-to-4775ebaf) saw it on 4775ebaf, with the seed 17424678. Several of six nodes were storing to one file through mappings.

| Second | What happened |
|---|---|
| 12.24 | The program's last store returned, and the block store was paused |
| 14.35 | etcd and every master were killed, and etcd was emptied |
| 16.07 | Its node learnt that it was fenced, and killed it: `stores to a file that it has mapped were lost` |
| 19.25 | The block store went on |
| 21.42 | Another node read that last store |

[On f5e8b610](../promise-checks.md#at-f5e8b610) one fault was enough: a node on Ceph was paused during an `msync`, and fenced (seed 84234879).

## The cause

The page's commit has reached the disk, but is unanswered when the node learns that it is fenced. The disk carries it out before the fence, and the node must take it for lost.
The script brings that about in 4 runs of 4. The recorder's own run was not examined again.

## What was tried

The log now says that the stores *may have been* lost. Sparing the program needs the outcome of that commit, and proof that no later store went with the kernel's cache. That is not built.

## The test

[`surviving-stores-kill-mapper`](../../tests/bugs/wrong/surviving-stores-kill-mapper.py) is expected to fail.
