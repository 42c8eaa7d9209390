+++
status = "fixed"
+++

# A member of etcd that rejoins two emptied ones can diverge

## How it shows

A survivor that rejoined two emptied members diverged from them in 3 of 6 runs ([journal/testers.md](../testers.md)). Each member judges a compare-and-swap by its own data, so two masters could then both believe that they had written the view.
It takes several faults. The promises: P85, P114.

## The cause

The identities of a cluster and of its members follow from the addresses and the token, so emptied members come back as their old selves. etcd asks its peers whether it has run before, and goes on if none answers.
Two emptied members therefore form a quorum while the third is down, and begin another history under the same terms. Raft assumes that nobody forgets.

## The fix

A member with no data starts only once it has met **every** other member with no data either (`roles::etcd::founding`). Until then `glockworks etcd` holds the port for peers itself, and answers that it is empty. A meeting counts for both sides, so one that has started since is no obstacle.
So a new cluster starts only when all of its members do. `up` has all the folders at hand, and already had this rule.

## What else was considered

| Option | Why not |
|---|---|
| A new token for each founding | The members could not agree on one without an operator, who does not know that it is needed |
| A mark outside etcd's folder | It goes with a replaced disk |
| Only checking that the others' ports are open, and leaving the question to etcd | A frozen member's port is open, and etcd takes its silence for a no |
| Asking each member whether it knows this one, as etcd does, but demanding an answer | Built first, and it failed 2 of 10 runs. A member that has just started answers while it replays its log, and knows nobody yet |
| `--experimental-initial-corrupt-check` | It compares members at one revision, at the start, and lets one through that it cannot compare |

## The test

[`etcd-member-diverges`](../../tests/bugs/lost/etcd-member-diverges.py) shows the second history on release 0.6.0.
