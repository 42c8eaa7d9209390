+++
topic = "proof"
about = "the simulator runs the real mount under it"
+++

# A model of the kernel

**The simulator now runs the real mount and its supervisor, under a model of Linux. From random seeds, with no script for any
of them, it finds the size bugs, the two winners of a rename and the sticky rename within seconds.** The model is checked against
the real kernel request by request, and that check showed that Linux 7.3 does not behave as the source that we could read says.

## The problem

Some twenty bugs were found from outside at `49bafaa`, nearly all in `mount`. It was the one part that the simulator did not run.
Its stand-in for the kernel called the file system directly and took each answer in at once, so it had none of the behaviour that
the bugs came from: late replies, dropped replies, and checks that the kernel makes by itself.

## The interface

| Option | Why or why not |
|---|---|
| A trait with one method for each of the cache's needs, such as "wait until this caller has run" | The inference from `/proc` is where the bugs were, and it would have stayed outside the simulator. |
| Run the blocking closures on real threads, in lock step with the simulator | No change to the mount, but a thread switch for each step, and determinism would rest on discipline. |
| **Jobs are `async` closures that are handed a `Worker`** | Chosen. On Linux each of its futures blocks its thread when polled. In the simulator it is an ordinary future. `/proc` is passed as text, so the parsers run too. |

The node's thread has only a `Machine`, which cannot block, so the types now keep a rule that used to be a comment.

## What it finds without the fixes

The code is `450053f`, which has neither the gate for sizes nor the new rename. For the last row the check of the sticky bit in
`fs/src/access/rules.rs` was switched off too. The model and the judge are those of `8068097`. Each subject ran seeds 0 to 999, in
33 to 68 s on four cores of a busy machine.

| Subject | Seeds that fail | By the first answer that no order explains | For example |
|---|---|---|---|
| `sizes` | 147 | 111 wrong words read or loaded, 12 stores past the end, 7 `EBUSY`, 7 `ENOENT` from `link`, 4 wrong sizes, 2 `SIGBUS`, 3 truncates, and one seed that did not end in 30 s | 2, 17 and 18: the kernel zeroes data in a page, and a later read shows zeros |
| `names` | 147 | 80 renames that should have failed, 26 wrong `stat`s, and 41 others | 9, 23, 62 |
| `moves` | 539 | 465 `ESTALE`, 39 wrong `stat`s, 27 `ENOENT` for a live directory, and 8 others | 0, 63, 2 |
| `permissions` | 68 | 42 renames that should have failed. Most are two winners. | 192: user 1 renames over a file that root has just made, in a sticky directory. 67: two winners. |

Only the examples were read one by one. A seed means nothing at another commit.

It also found bugs in the redesign within minutes of its landing. The worst was a hang of 25 s whenever a `chown` or `fallocate`
followed another thread's truncate: the mount waited for the inode's kernel lock, which the waiting caller held.

## Checking the model

The plan was to run scripts on the model and on real Glockworks mounts, and to compare their answers. But a right file system gives
the same answers under any kernel, so that would say little about the model. Instead both kernels get the same daemon, which makes
its answers up: names, sizes and owners change without notice, requests fail, and replies are overtaken by invalidations. Every
request and every answer of an 80-step script must then be the same.

The first model was written from the source of about Linux 6.15, and from memory. It differed from 7.3 in 78 of 80 scripts. After five
rounds of corrections it differed in none of 700. What Linux 7.3 does:

- **Growth zeroes too.** A `SETATTR` reply with a greater size clears the cached pages from the kernel's old size on, dirty or not. So
  does a `fallocate` that extends the file. A direct write, a `stat` and a store notification do not.
- Changing or expiring a name leaves the directory's mode and owner cached. The older source marks all its attributes stale.
- A revalidation that fails with `ENOENT` or `ESTALE` only drops the dentry. Any other error fails the call, and keeps the dentry.
- An overtaken `SETATTR` reply is installed, but without its timeout.

And what we had simply misremembered:

- A walk has one retry on `ESTALE`, and the call does not add another. The last lookup of `mkdir` and `link` has none.
- The kernel renews a new file's attributes after `CREATE`, and a link's source's before `LINK`.
- A fault gets three reads before `SIGBUS`. It maps its cached neighbours, and a store to a mapped page checks no size.

Seven of the first 4,000 scripts went on differing for a long time. One of them has since agreed by itself, and the others had four causes:

- A read that fails makes the access time stale, as one that succeeds does.
- A punch that ends within the first page unmaps every later page of the file, since the end of its whole pages rounds down to zero.
- An open that may create gives `ENOENT` in a removed directory before it checks a cached name.
- A new file whose open then fails is let go only as the call returns, so its name is still cached for the second try.

## Wrong guesses

- **The judge took a step at once if it changed nothing**, to shorten its search. But a punch of zeros changes nothing only now, and
  may have to come after a store. That failed about 90 right histories in 1,000, and for a few minutes they were blamed on the new gate
  for sizes. Now only steps that merely look are taken early, and a unit test has the case.
- Having seen that `fallocate` clears the gap, we made a direct write clear it too. About 85 of 2,000 scripts said otherwise.
- A cached reader in the model kept its page while it waited for it, and so read zeros from one that had been dropped. Linux looks
  the page up again. The comparison cannot see this, since its scripts make one call at a time.

## What failed at first

At `2e6a541`. `make test` runs the first 20 seeds of `sizes`, `names`, `moves` and `permissions`, and the first 12 of `mounts`.
The `EPERM` and the `ENOENT` below have [since been mended](names-that-change-during-a-call.md#later-repairs). None of these loses data or lets a user in.

| Subject | Fail | Seeds | What |
|---|---|---|---|
| `permissions` | 9 of 1,000 | 16, 65, 247 and five more | A rename of a name to itself gives `EPERM` in a sticky directory, if another node replaces the file between the kernel's two lookups. |
| | | 688 | A `stat` by path shows no links. |
| `sizes` | 2 of 1,000 | 737 | `SEEK_END` gives an old size, if the file was shortened before the call and grows during it. |
| | | 841 | `link` gives `ENOENT` for a live file. |
| `names`, `moves` | 1 of 1,000 each | 85 and 134 | A rename gives `ESTALE`. |
| `mounts` | 0 of 300 | | |

A rename can also give `ESTALE` with no race at all, if the lock cache is so full that the directory's lock is evicted between its two
lookups. With a cache of 4 locks that failed 7 of 120 seeds of `mounts`. No real node has fewer than 64, so `mounts` now has that floor.
With 64 it was seen once in 250 seeds, at `f65361b`. That and the other wrong answers from renames have [since been mended](a-second-pass-that-cannot-lose.md), and the floor has gone.

## A call that outlives a fencing

**The fault was in the simulator.** At `b051587`, `mounts` failed seeds 197, 981 and 1021 of the first 1,200. The seeds have
shifted since, so they now pass. In each, `GETATTR` succeeded and the `OPEN` after it gave `ESTALE`, which looked like an inode freed too early.

But in each, the node was fenced while that `GETATTR` waited, and its next incarnation answered. By then the file had gone, in a way that
[the semantics](../docs/semantics.md) allow. In 197 and 1021 the node had just made it, and had not synced it. In 981 another node had deleted it, and freed it
after the fencing. `GETATTR` still answers for such an inode, and `OPEN` gives `ESTALE`, which makes the kernel walk the path again.
That walk gave `ENOENT`, which is right, and is what a program that opens by name would see.

The `ESTALE` that was judged is the translator's own, for an inode to which it finds no path (`sim/src/files/translator/places.rs`).
The workloads take a program to end with its incarnation, so `Translator::perform` turns a success that comes later into `EIO`. But it passed a late refusal on,
and that was judged as if the node had never been fenced.

As a trial we turned a late `ESTALE` into `EIO` too, and all three seeds then passed to their ends. We did not keep that, since it would also hide a wrong
`ESTALE` just after a fencing. Now the translator has an error of its own for an inode to which it finds no path, and only that counts as an interruption when it comes late.
An `ESTALE` from the mount fails the seed at any time.

## Fresh seeds at 18e4d50

These are the seeds from 70000 on. The failures have since been taken up as bugs: [wrong refusals](bugs/permission-refused-wrongly.md), [a slow disk](bugs/slow-disk-outlasts-deadline.md),
[early errors](bugs/early-eio-in-outage.md) and [a punch that failed late](bugs/punch-undone-by-outage.md).

| Subject | Fail | Seeds | What |
|---|---|---|---|
| `names`, `moves`, `growth`, `verdicts`, `waits` | 0 of 3,000 each | | |
| `sizes` | 0 of 2,999 | 70965 | The judge's search did not end on this one, so it had no verdict. The search now forgets words that nobody reads again; that seed has since been dealt anew. |
| `permissions` | 3 of 3,000 | 70689, 72437, 72523 | `EACCES` from a rename, and `EPERM` from a `chmod` and an `unlink`, which no order of the calls explains. Not traced. |
| `queues` | 3 of 3,000 | 71635, 71794 | A rename and a write outlast the 30 s, with the disk 337 and 123 ms away. Not traced. |
| | | 71232 | A write to a file whose lock is cached gives `EIO`, 25 s into an outage of all masters. |
| `mounts` | 5 of 300 | 70054, 70101, 70166, 70223, 70274 | `ENOSPC` from a sync or a close: see [punches](punching-beside-stores.md#what-is-left). |

## What is left

- **Which locks a call holds, and for how long, is not compared with Linux.** That needs scripts that hold a reply back while a
  second call runs.
- The stand-in remains, for `files`, `repair`, `decay`, `scale` and the scripts. They cut calls of the file system short, and need to
  know where an append went, which no kernel allows. `mounts` runs the same workloads and faults through the real mount.
- The races have no faults, and `mounts` has only one user.
