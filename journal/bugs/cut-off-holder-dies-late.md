+++
status = "fixed"
+++

# A lock moves some 20 s before its holder on a cut-off node is killed

## How it showed

A model that had not written [the fix for absent nodes](holder-outlives-absent-node.md) found this by reading, and a script then showed it. With no fence agent, another node got the lock of a frozen or cut-off node while its holder lived (P30).
If all three of the node's processes were killed, a holder whose descriptor only wrote lived until the next mount.

## The cause

The supervisor killed holders only after 25 s with no lease and no word from the masters. [The proof](../no-lock-moves-without-proof.md) that lets locks move was about pages, and did not wait for that.

## The fix

| The node | Its proof now waits for |
|---|---|
| Is asked by a fencer, or forced off | The supervisor's search for holders. That also fails the opens and changes that it was holding for the killed |
| Has a daemon that knows of the fencing | The daemon's search, after which the daemon gives the proof. If that takes 15 s, the supervisor searches too |
| Has lost all three processes, and its list has a lock | Every file of the mount to be closed, where only readers counted. Otherwise the next daemon, or an operator |

## The cost

Locks move later by the time of a search, which is at most 5 s. After a pause the machine is searched twice. A process that could not be examined does not withhold this proof, since any user could then hold up the farm.

## The tests

[`cut-off-holder-dies-late`](../../tests/bugs/lost/cut-off-holder-dies-late.py) fails without the fix.
In `ending-holders-write-lands` the holders began their writes after the locks had moved, and are now dead by then. They begin them while the masters are paused instead, and the script asserts that each is still waiting.
