+++
topic = "kernel"
+++

# Names that change during a call

**Conclusion.** A rename or a removal acts on what its names really stand for. If the kernel was wrong about a *file*, the call goes
ahead and the kernel is put right afterwards. It starts over only if the kernel was wrong about a *directory*, or if a rename's two
lookups may never have been true together. How that second pass is kept from losing has [since been redesigned](a-second-pass-that-cannot-lose.md),
so "The hold" below is history.

## The problem

The kernel looks a call's names up, judges them, asks us, and then acts on what it had looked up. Its lock on the directory keeps other
local calls out, but not other nodes. Trials from outside showed three results. Two nodes both won one rename, in a third of rounds: the loser
found the same inode under both names, and for that the kernel returns success without asking. A directory that another node had just
moved away was marked dead for good. And a link count stayed wrong.

No test saw this, because the audit checked what was on the volume afterwards, and the volume was always right. Now
`cli/tests/real/names.rs`, `audit races` and the simulator's `names` and `moves` all judge the answers.

## Going ahead, or starting over

The first plan was to check every name and start over at any difference. It was dropped by reasoning, before it was built.

- The kernel starts over once, so every restart needs a hold, and a hold on a missing name needs the directory exclusively. Many nodes that
  publish under one name would keep ending the directory's deferral.
- A cached name causes no lookup, so we often do not know exactly what the kernel believes, only what it may believe.
- `fs` judges types, the sticky bit and permissions again under its locks in any case. What is left of a mistake about a file is a name in the
  cache, which lapses, and a link count, which we have the kernel fetch again (`session/counts.rs`). That also ends the `ENOENT`
  from `link` after a `stat` had raced with an `unlink`.

A mistake about a directory cannot be undone, so there the file system is told which inode to expect (`session/removals.rs`).

## The two lookups of a rename

No request says that it belongs to a rename, so `session/pairs.rs` rules that out step by step. A lookup that finds something is in
question only if the thread's last request was a lookup whose answer may have changed, or if some cached name has lost its lock while a call
may hold the directory. That last is ended by a barrier, not a timer: a notification that needs the kernel's lock on the directory.
Only then is the thread's system call read from `/proc`, and one that cannot be told counts as a rename.

Rejected: answering "missing" for the second name, which would force a RENAME request. It is a lie if the lookup was not a rename's second,
and we can never be sure that it was. `ESTALE` is always safe.

An error from a lookup of a *cached* name is not passed on: the kernel just looks again. So the refusal stands until the thread sends another
request, and the directory's attributes are withheld to make sure that a second pass sends one.

## Threads that cannot be told apart

Threads outside the daemon's process namespace all have the number 0, so any request of one wiped the trail of another. With one racer and
one bystander the new test failed in only 1 of 6 runs. With six of each it failed in 3 of 3 within a second: two winners, or a wrong `EEXIST`.

A rule that needed no trail stopped the two winners, but could still give wrong errors. Such threads are now [refused](bugs/outsiders-are-refused.md).

## The hold

Holding the locks would shut out the very call that they are for. So the lock client has *keepers*: while there is one, a recall waits and
local callers go on as if there were none. `fs/src/names/keeping.rs` takes the locks in the usual order and keeps them. That happens at the second
pass's first lookup of one of the names, when the thread has the kernel's locks already. They are let go when its request has been answered, when
it turns out to have left the call, or after a second.

Wrong guesses, each found by six processes on three nodes renaming the same two to six names without a pause:

| Guess | What happened |
|---|---|
| A name that is kept needs no check | It had been looked up before the keeping began, and there were two winners again |
| Keep the first name, and add the second when we learn it | That takes locks out of order. Another node held the second directory, and both waited out the second |
| Every directory ever seen under a name may be the one that the kernel means | Exchanges started over for nothing, and so used up their one retry |
| A pass ends with a request | One that finds its name missing ends in silence, and the thread's next call waited behind its own hold |

## Later repairs

- **`link` gave `ENOENT` beside a writer.** A write that ends makes the kernel drop the attributes that are on their way, so its count stayed at zero.
  We now ask again while it shows zero, up to 32 times. The new test failed in 2 of 2 runs before.
- **`getcwd` gave `ENOENT` after a rename on the same node.** A walk's check of the old name failed, and the kernel discarded the entry that the rename had just
  moved. We looked the new name up once the walker had run. Now [the entry is kept](directories-that-move.md#keeping-the-entry).
- **A leaving node could be fenced**, in 1 of 2,000 seeds of `moves`. An errand on a hot directory went on while the node gave up each lock as soon as it was idle,
  and took the host lock again and again for 20 s. Errands now end with the last call. Only that seed has shown it.
- **A rename of a name to itself gave `EPERM`.** It now starts over if two lookups of one name differ. Doing that in every directory raised `ESTALE` in
  `audit races --pair exchange,exchange` from 3 of 147 races to 13 of 209, so it is done only in sticky ones, which gave 5 of 215.
  Since then 1 of 500 seeds of `permissions` has failed, with `EACCES` from such a rename.
  The price remains in sticky directories. In the race of forbidden exchanges below, `ESTALE` rose from 3 of 233 races to 22 of 174, probably from this check.

## What is left

An exchange could still succeed without doing anything, a call that lost twice gave `ESTALE`, and two lookups that were never true together gave wrong errors.
[A second pass that cannot lose](a-second-pass-that-cannot-lose.md) has their causes and cures. One guess at the first was that a pass which ended unheard made the next
call's cached name look kept. Mending that changed nothing (12 of 89 races).

Two waits remain in `docs/semantics.md`, and FUSE leaves no way round either. A name is expired only under the kernel's lock on its directory, and
the one notification that takes no lock, a new epoch, detaches mounts. A reply is installed when its thread next runs, and nothing can withdraw it.
