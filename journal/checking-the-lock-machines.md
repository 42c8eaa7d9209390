+++
topic = "proof"
+++

# Checking the lock machines

## The problem

The brief's races show within minutes at 20,000 requests a second, and then only as a stuck farm.
We wanted them found in seconds, with the steps written out.

## What was built

One rig (`crates/lock/tests/protocol`) joins the real clients and masters with wires that deliver
only on command, and checks safety after each step. Scripts drive it through the known races, and a
depth-first search drives it through every order of every step. A TLA+ model was considered and not
written: it would check a description, and most of the catalogue's bugs were in the code.

Wherever nothing is left that must happen, no waiter may remain, and nodes and master must agree.
Deadlines do not fire unasked, since they would rescue a stuck waiter. Each model has one lock, and
allows one cancel unless it says otherwise. States, at 7d7c0c2:

| Model | Calls | States | With one more call |
|---|---|---|---|
| 2 nodes, all modes, release, master crash | 3 | 2,174,865 | not finished in 12 min |
| 3 nodes, one holding EX, master crash | 3 | 2,789,781 | not run |
| 3 nodes, all upgrading, master crash | 3 | 2,401,140 | 15,368,444 |
| Any two of crash, deposed master, reset, death, timeout; no cancel | 2 | 1,607,473 | not run |
| Tries, nudges, holders ahead of a demote; a reset or timeout | 3 | 741,714 | 9,457,081 |
| Deferral | 4 | 258,357 | 2,265,532 |
| Minimum hold | 4 | 161,766 | 1,167,800 |
| Record locks | 3 | 64,916 | 1,258,042 |
| Record locks, a crash or reset | 2 | 63,732 | 2,266,531 |

The middle column is what `cargo test` runs, in about 210 s of CPU. The first model also passed with
two cancels (4,678,729 states). Two failures with both SH and EX calls and a cancel did not finish in
100 s and was cut down; 20,000 random walks over four nodes, with everything at once, sample that.

## What they found

The search found nothing in the machines. One script did: `reclaim_enters_manager` showed that a
master over its budget asks again at each tick, so a node with slow demotes gave back its whole
cache. Demotes in progress now count towards the request (e0ff5cc).

The random walks failed twice, both times through the model's fault. No step let the minimum hold's
timer fire (seed 115), and the first fix could set a node's clock back (seed 459). The seeds and the
checks stayed as they were (4323079).

## Planted bugs

Each was put in alone, and not committed. "Models" is how many of the eight that existed then failed,
and the fewest states that any needed. The simulator ran seeds 0 to 23, which all pass without a bug.

| Bug | Scripts | Models | Simulator |
|---|---|---|---|
| The last holder leaves, and expects the callback to demote | 19, with `demote_vs_release` | 7; 67 states: a glock never settles | 24 seeds: a healthy node is fenced, or a wait times out |
| A cancelling node ignores the grant that beat it | `cancel_vs_grant`, `callback_for_failed_enqueue` | 7; 21 states: node and master disagree | 24 seeds: a healthy node is fenced |
| Any finished demote clears the recall | `demote_during_demote` | 5; 367 states: a stuck waiter | 10 seeds: a healthy node is fenced |
| The master grants to a node that owes it an answer | `grant_does_not_cross_…` | 7; 1,914 states; one found two holders | 13 seeds: two holders, or an assertion |
| A rebuild does not wait for the dead | `recovery_interrupted` | 1; 15,643 states: two holders | 5 seeds: granted before the replay |
| A node listens to an earlier session | **none** | 5; 5,818 states | **none**, nor in 84 more seeds |
| A record grant that crossed an unlock is believed | `an_unlock_by_another_thread_…` | **none** | not run |

The last two showed gaps. There is now a script for the old session, and a record model with a
third call, and each fails with its bug (7d7c0c2). The simulator's miss stands: that bug needs a
deposed master's message to arrive after its successor's invitation, in the middle of a request.

No one kind of check caught all seven, which is the reason to keep all three.
