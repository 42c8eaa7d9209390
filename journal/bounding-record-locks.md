+++
topic = "locks"
+++

# Bounding record locks, and not losing them

**Conclusion.** Each user has one allowance on each node, which pays for ranges and for unanswered calls. No message carries more
than 256 ranges. A master finds conflicts through an interval tree. And every handle gets its flushes, whatever that costs.

## A message too large to send

The only limit was 65,536 ranges for one owner, and only a *set* checked it. Unlocks split one lock into 230,000 pieces, an interrupted
wait restated them all in one message of 4 MB, and that was resent for ever. Nothing bounded the number of owners or files either, nor
the restatements that a stream of signals leaves while a master is silent. No test had held more than a few dozen ranges.

| Option | Outcome |
|---|---|
| 4,096 ranges and 256 calls for each owner, so that a message stays small | Built first. It worked, but refused programs that 49bafaa served, and it needed three limits |
| One limit for the node | Not built: one user could deny all others their locks |
| Restate in steps of 256 ranges, and give each user an allowance | Chosen. A master may always have more on record than the node believes in, so a restatement need not be atomic |

An allowance is 262,144 units: about that many ranges, or locks on 87,000 files. Past it a set, or an unlock that splits, gives `ENOLCK`,
as POSIX allows. A `close` always works. One person can have many user ids, so once a node has spent four allowances, each user gets 64 units.

Bounded is not yet cheap. An unlock made the master compare every waiter with every holder, which for 40,000 of each is 1.6 billion
steps. With the interval tree it is linear in the waiters. My first tree still walked past the asker's own ranges, so that each
`F_GETLK` by an owner with 250,000 of them cost a full scan; it now skips each owner's run at once. The search for deadlocks stops after 8,192 locks. Linear was [not yet enough](attacking-as-an-ordinary-user.md).

On real mounts a hostile user got 258,107 ranges, and then tested the file from 64 threads. Another user's lock and unlock of that file
took at most 18 ms meanwhile, and 194 ms when the hostile process ended and all its ranges went at once.

That cost the master 33 MB, which did not count towards its memory budget. A hostile user who ran on all 96 nodes could have made it 3 GB.

## A share of each master

A master now keeps an account for each user (`lock/src/master/accounts.rs`), in the units of its budget for glocks. A range costs two units,
an owner seven and a waiter eleven. A user may take a sixth of the budget, and then gets `ENOLCK`. What record locks take, glocks must shed.

The hard part is that a master cannot refuse a lowering, and an unlock in the middle of a range is a lowering that adds one.

| Option | Outcome |
|---|---|
| Divide the budget among the nodes' allowances | It needs no message, but leaves a user 13,000 ranges on each of 96 nodes. A limit like that had refused honest programs before. Not built. |
| Have each answer say whether the user is at the limit | The node's copy goes stale when the user unlocks on another node, and then refuses wrongly. Not built. |
| Ask the master before such an unlock | Chosen. It costs that rare call a second round trip, and no other call anything. |

Asking is not enough by itself, since thousands of threads can all ask before any has split. So the master counts each split that it has
allowed until it sees it, or until its next tick.

One person can have thousands of user ids, so no rule can both bound the total and spare everybody else. Once half the budget is spent, which takes
three users at their limit, each user gets about 20 files. At two thirds, which takes some 6,000 more ids, nobody gets any.

On real mounts, with a master of 48 MiB, one user split a lock on each of three nodes. That grew the master by 39 MiB before, when the script stopped at 90,000 ranges, and now by 5 MiB.
Locks on separate files grew it by 8 MiB, which is the sixth. Another user could lock in both cases.

**What is left.** A rebuild takes in all that was granted, so a master that inherits other masters' shards can be over its budget until those locks go.
One read lock across many gaps between its owner's write locks fills them all, and so can take a user to twice their share.

## A lock that vanished

Handles that only read were opened with `FOPEN_NOFLUSH`, unless the file had been locked. A process's lock through one then outlived its
`close`, and was dropped with the handle's release instead, together with whatever that process had locked since.

FUSE has no other sign of a `close`: the kernel sends no unlock for it, and the flag cannot be changed after the open. Dropping only the
ranges that were taken through the released handle would have saved the newer lock, but left two differences from Linux. So the flag has gone.
It costs one request for each close of such a handle, which is answered at once and takes no cluster lock: in one run on a busy machine,
an open and close went from 92 to 200 µs. A release now drops only an
owner that has locked through no other handle.

## Errno 512

The kernel turns `EINTR` from a lock request into its own code for "restart after the signal". We sent `EINTR` also when a node was
stopping, so there was no signal, and the code reached the program. That case now gives `ENOTCONN`.
