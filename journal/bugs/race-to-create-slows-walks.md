+++
status = "fixed"
+++

# A race to create one file slows every walk through its directory

A model found it, while it timed `bench render`.

## How it showed

In 6 of 16 runs on 96 nodes, the search for shaders took 13 to 44 ms in place of 2 to 7, for 3 or 4 s.

## The cause

A create took the directory's lock before it looked for the name, so each loser counted as a second writer, and the directory turned hot. No kernel may then cache its names.
Only calls to its host can cool it, and walks make hardly any. [The journal](../a-frame-painted-at-once.md#slow-walks) has the counts.

## The fix

A create that must fetch the directory's lock lets a rival go first, once, and then looks for the name under the shared lock (`Names::take_unless_beaten`). A loser so gets `EEXIST` as a reader.
That holds for `mkdir`, `mknod` and `symlink` too. No message is new, and the create still makes every check under the exclusive lock. A race of `link`, `rename` or `unlink` still heats its directory.

| Design | Result |
|---|---|
| Queue only until another node gets the lock, and then look (4263ce23) | The script passed 3 of 3. But the simulator's race of `mkdir` turned hot with its sixth seed. By reading, a racer that was already called back looked within its minimum hold, before the winner's turn |
| Such a racer gives its lock up first. One that has no lock looks, queues and looks again | 400 seeds passed. But that is up to three rounds of the other nodes. With `hot_policy = "bounce"`, a story's first create was overtaken by 30 of another node's |
| **The same, but one that has no lock looks only once** | Kept. It has lost the lock since its lookup, so a rival has had its turn |

## What it costs

Nothing if the directory is hot, or is this node's alone, so a task of the main job has the same events. An undisturbed create searches its directory once more, in memory.
A crowd that makes different names in a cold directory waits for one more handoff before that turns hot.

## The tests

[The script](../../tests/bugs/hangs/race-to-create-slows-walks.py) counts the kernels' requests for 200 walks, two seconds after one node's create and after a race. Those were 450 after a race, and are now 12.
[The stories](../../crates/sim/tests/scripts/stampedes.rs) race eight nodes for a file and for a directory, and kill one of them. One checks that a real crowd still heats its directory. The lock's model has the new request, as `racing_to_create`.

A second model attacked it on real mounts, with 400 races of `mkdir`, `mknod`, `symlink`, `O_EXCL`, `O_CREAT` and `rmdir`, and with lock files that were removed and renamed while a node was killed. It found nothing.
Without the rule, the story of the race for a directory fails. That of the walks still passes, so it is no test of this rule.
