+++
topic = "fencing"
about = "why an outage of the disk empties no cache"
+++

# A lease that the masters bridge

## The problem

A lease came only from the disk, and lasted 2 s. So 1.25 to 1.75 s into any outage, every supervisor emptied its kernel's cache.
On 18 nodes at under half of their rate, the rate was back 3.6 s after the start of a pause of 2 s, and 15 s after the start of one of 12 s. A farm whose caches had warmed for hours would lose more.
Arrays fail over, and replicated stores pause for many seconds when one of their machines dies.

## The options

| Option | Result |
|---|---|
| A lease of 4 s | Rode out 3 s, and doubled the wait for a killed node |
| A lease from etcd | [Unsafe](bugs/store-restart-empties-caches.md) once etcd has gone back to a backup |
| A long lease for clean files only | Not built. A writer to any such file would wait that long for a dead reader |
| A majority of the masters vouches, and a fencer revokes at a majority | A first model of 35,382 states found it safe. But a node that is lost with two of three masters, as in a rack, keeps its locks for 30 s, and calls fail that succeed today |
| **All the named masters vouch, and a fencer revokes at any one** (8c82b35e) | A fencing needs a master anyway, so it is not slower. A master that fails *during* an outage ends the bridge, which costs what every outage used to |

The two quorums must meet, so no design has both. We chose the one that makes the fewest cases worse than before: only the loss of every master's address together with a node.

## The rules

`cluster::lease` has them, as two pure machines.

- A member names its vouchers in its record in the ledger, and names them anew within a renewal of any change of masters. They are the serving ones, and standbys with a good link.
  The view was no place for that, since a new era must find them too. Nor was the renewal's sector: after a fork of the view, a newcomer renews in a slot before it finds that taken.
- The first design fixed the vouchers at the join, and needed a rule for when a restarted master may count. Naming each life of a master makes the record's own write that proof.
- While a record is on its way, both the old vouchers and the new must vouch. None is begun while the lease rests on a master's word: with a [notice](shortening-the-stall.md) up, a fencer would ask only the new ones, and not wait.
- A member pleads only once its last renewal is 1 s old. So a healthy farm sends nothing more, and a killed or frozen node has no vouching to wait for.
- A master refuses a node in the last 2 s before it would have it fenced for lacking the disk, so that fencing takes no longer either.
- If the record is damaged or blank, the fencer asks every serving master. Waiting out the 30 s would be exact, but would fail calls for one bad sector. It is wrong only if all the node's vouchers are also on the far side of a partition with it.

## One node's failover

By their defaults, iSCSI and multipath take 10 to 15 s to leave a silent path, and a node was fenced after 6. But one node's failure is to cost the others at most 10 s, and a failover cannot be told from the loss of every path until it is over.
So the limit is now a setting. It is 18 s on a SAN, where a wrong fencing cuts a machine's power. It stays 6 s for the block store, which has no second path.
Fencing such a node only once somebody waits for it would gain nothing, since on a busy farm somebody always does.

Once a second, all of a node's I/O also waited for the keys to be listed, on the first path that looked alive, for up to 30 s. The next path is now asked too after 0.1 s. That is tested only with a stand-in for the paths.

## How it was checked

- `lease::model` goes through every run of one member, two masters and a fencer on the real machines, with answers and the record's write in flight, a restart, a change of vouchers and a notice.
  It found no stale read in 12,012,490 states, which took 349 s, and found one for each of nine planted flaws. The test that is kept has one tick and one answer fewer, and 565,737 states.
- The simulator has always checked that no journal is replayed while its owner has a lease. Two stories in `bridges.rs` strand a node with its only voucher, and require that it still has its lease after the preempt.
  A third fences a node during its bridge. At first that one passed with the fencer's wait taken out, since the node heard of its death and gave its lease up. It is now deafened first.
- On 12 nodes and 4 cores, at 80 tasks a second, in one run of a build that is not optimised for timing:

| The store is paused for | Longest call | Longest task | Errors, emptied caches, fencings |
|---|---|---|---|
| 2 s | 2.00 s | 2.78 s | None |
| 20 s | 20.06 s | 23.4 s | None |

Ten scripts paused the store in order to end the leases. They now turn the bridge off, and are otherwise unchanged.
The rig of the cluster's tests started masters again on new ports, which is the one slower case, so it now keeps their addresses, as real masters do. Its tests passed without that too, in 77 s against 30.
