+++
status = "fixed"
+++

# A slightly old copy of the store can be believed, and the right disk then refused

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

The store is started on a copy that lacks only its last moment, as a lagging replica would. The node that has just synced a change needs 8 s to reach it.
The other node believes the copy, fences the first there, and reads the old bytes. When the first node has exposed the copy, and the store is put back on
the right folder as its message says, every node refuses the right disk as old.
Right: the copy is refused, since a surviving process saw the later state (P83, P3), and the right disk is accepted.

## The cause

By reading: only a client's own witness is checked (`Export::attach`, crates/store/src/export.rs). The fencing then raises the copy's serial, and so the view's, past the
right disk's. `refuse_old_disk` (crates/cluster/src/member/join.rs) compares only the numbers.

## The fix

Nodes pass on what they have seen, through the masters (`disk::hearsay`). A node reports the store's run and position before each pulse and each message about a lock. A master passes the furthest on before each echo and each grant.
A store says where its last four runs ended. A node that hears of a later position in one of those believes no further answer, and shows the store that it is an old copy. So whoever takes a lock over, or fences its holder, knows what the holder had written.

Hearsay condemns only a run that the store knows and has cut short. A run that it does not know may have been a copy's, and masters that remember one must not condemn the right disk.

A node on the copy could still write the ledger in the second before it hears. So a master takes no serial from a member while another that it hears is on an earlier run, or while hearsay condemns that member's store.

| Option | Why not |
|---|---|
| The store waits for every key to come back | One dead node would stop the farm at each restart of the store, and a limit on the wait is a guess |
| A node asks every other after a restart | A million calls on a farm of 1,000 |
| The master alone judges, and sends nothing otherwise | A grant can arrive just before its receiver connects to the copy |

## The cost

From level 15, one more small message each way for each pulse, and for each message about a lock that follows a commit. It was not measured.
To accept a loss on purpose, with `old-copy` or `skip-damaged-log`, the masters must be stopped too.

A node that loses the masters as well as the store takes its last half second with it. If it comes back, it exposes the copy as before, and both disks then lack something. That is [a replica that nobody can expose](recent-replica-of-disk-believed.md), until then.

## The test

[`old-copy-displaces-right-disk`](../../tests/bugs/lost/old-copy-displaces-right-disk.py) showed it every time, and passes unchanged. `a_copys_own_run_does_not_condemn_the_right_disk` is in `crates/disk/src/hearsay.rs`.
