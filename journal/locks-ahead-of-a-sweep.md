+++
topic = "speed"
about = "`rm -r` and `chmod -R` on another node's files"
+++

# Locks ahead of a sweep

**Conclusion.** Once four changes have kept to a listing's order, a node takes the next exclusive locks in batches. The code is in `fs::calls::sweeps`.

## The problem

Each file's lock came from its last user twice, for the lookup and for the change, and each time waited for a commit there.

## Options

| Option | Verdict |
|---|---|
| After a few misses, take the whole directory, as the scout does for reading | `rm *.tmp` would empty every node's cache of the textures beside them. Not built |
| **Follow the listing, no further ahead than the program has come** | Built. A run goes on into subdirectories, so small ones cost one wait each |

## Figures

Milliseconds for 2,000 files of 5 KB in 108 directories, on three nodes of a quiet machine, unguided. Each has two runs, in turn, and bindfs four.

| | bindfs | Before | After |
|---|---|---|---|
| `chmod -R` of files that two other nodes have seen | 205 to 221 | 1,031; 1,111 | 578; 529 |
| `chmod -R` of files that another node changed last | 178 to 240 | 2,104; 2,229 | 858; 852 |
| `rm -rf` of another node's new files | 441 to 507 | 2,877; 2,522 | 1,488; 1,165 |
| `rm -rf` after another node's `chmod -R` and a third's `du` | 343 to 559 | 2,723; 2,390 | 2,484; 2,665 |

It changes none of these.

| | bindfs | Glockworks |
|---|---|---|
| `du`: of its own files; of another node's | 45 to 172 | 142 to 203; 332 to 504 |
| A second `chmod -R` | 220 to 257 | 1,116 to 1,386 |
| `rm -rf` of its own files | 451 to 660 | 725 to 823 |
| 4,000 appends of 2 KiB: alone; under `tail -f` | 594 to 669; 471 to 496 | 545 to 563; 1,271 to 1,609 |
| Deleting 3,000 empty files: alone; beside two listers | 482 to 587; 1,626 to 1,803 | 703 to 925; 1,673 to 2,156 |

The aim was 1.5 times bindfs. **Only a lone writer, and deleting beside listers, meet it.**

## What is left

- **A second `chmod -R` makes twice the requests of the first.** The first look at a file after its `chmod` [installs the mode](late-replies-and-old-modes.md) through our own mount.
  That is probably also why the `rm -rf` after a `chmod -R` gained nothing. [That install has since gone](everyday-jobs.md).
- Each `rmdir` of a directory that others know is a commit and two calls to every node.
- `rm *` goes in the order of the names, and gets no help.
- **A writer that `tail -f` watches** still makes a call for each write. Only [hiding the end](bugs/fionread-of-idle-reader.md) would spare it, and that gave wrong answers.
