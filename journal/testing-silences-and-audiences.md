+++
topic = "proof"
about = "an independent attempt on acquaintance locks, the elder's census, shorter silences and the toll"
+++

# Testing the shorter silences and the smaller audiences

A model that wrote none of them read [the silences](shorter-silences.md), [the toll](what-a-node-costs-others.md) and [the audiences](telling-only-those-who-know.md), and tried to break them.
It found [a kernel that was not told](bugs/watched-file-keeps-old-owner.md), and [two faults in the census](bugs/elders-census-misses-a-node.md). Each trial below ran once, on four real mounts and a busy machine.

## Who is told

One node held files by `O_PATH`, an open, a bind mount, a handle and a watch, and also a FIFO. It held directories by `O_PATH`, a bind mount and a handle.
Another then changed each one's owner and list twice, and renamed and removed the directories that had no bind mount.

| Before the changes | Result |
|---|---|
| Nothing | All seen |
| The holder evicted its locks | The watched file was missed |
| A master was frozen, or killed | All seen |
| The holder was fenced, and joined again | All seen |
| At level 15, also with a fencing, and with the level raised in between | All seen |

My first guess was that a lock could leave between a lookup and its reply. It cannot: the reply is made in the same poll, and demotes have a task of their own.

By reading, one gap is left, and was not shown. A node that joins again takes the locks for all inodes a few disk reads after it has joined. Until then it is not waited for, and its `getcwd` is put right only as it renews its kernel.

## Who is fenced

24 processes shared a log, and read and removed each other's new files.

| Fault | Result |
|---|---|
| Each node in turn stood still for 4 s | Each lost its hosting. Nobody was fenced, and no call failed |
| The masters stood still for 1.0, 1.3 and 1.6 s | The last two were benched. Nobody was fenced |
| One node shared its only core with 300 busy processes for 45 s | It was not even marked |

A daemon without its raised priority was not tried.

## The tests that changed

| Change | Verdict |
|---|---|
| `a_lost_master_holds_the_farm_up_until_its_shards_have_moved` sets a limit of 3 s | The same checks at the same limit. New tests cover the default |
| `a_second_survivor_is_told_to_stop_the_first` names member 4 | As strict. It follows the new choice of a survivor |
| The refused `node_silence` is 2.4 or 2, not 4 | It follows the new least value of 2.5 |
| `pause-makes-directorys-handle-stale` leaves 7 s between pauses | As strict for its bug, which needs one pause. It no longer shows that a node which keeps pausing is kept, since P73 no longer says so |
| P72, P76, P79 | Stronger. But a third of the nodes that are cut off for between 5 and 12 s are now fenced, and were not |
| P73 | **Weaker**, and says so. Pauses of under 4 s now add up |

Of the Rust tests and scripts, a search found one that requires that no master is benched: the masters' restart in turn, in `cli/real/orders`. A stall of one master alone for 0.75 to 1.25 s would now fail it.
