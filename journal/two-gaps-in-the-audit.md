+++
topic = "proof"
+++

# Two gaps in the audit: syncs of names, and slow runs

The audit now catches a sync that confirms a name or an attribute which a fence undid, and it no longer counts a run as clean if
that run was slow with no fault. Both were gaps in the audit and not in its judges' logic.

## A sync that confirmed lost names

At 49bafaa, `fsync` returned 0 for a rename, an unlink, a `mkdir`, a `chmod` and a `setxattr` that a fence had undone. The audit had
passed hundreds of fences, although it made such changes and synced them. It synced each at once, so a fence had almost no time to
come between the two. And other nodes kept reading those objects, which makes a change durable.

The probe `RunErrands` changes objects that only its own node looks at. The judges needed no change. What took work was making a
fence lose something, because another probe on each node syncs every few milliseconds, and that commits everything.

| The probe | Fences at 49bafaa | Caught at |
|---|---|---|
| Change, wait 3 ms, sync, read back | 10 frozen daemons, 5 cut links | 1 |
| Runs of 100 changes 2 ms apart, which stop after a slow call; then sync and read each object | 5 frozen, 5 cut | 1 |
| The same 1 ms apart, and going on to the syncs after a change that failed | 3 frozen, 3 cut | 3 |

I had expected cut links to show it best, since nothing reaches the disk during one. But the call that is waiting when the node is
fenced gets `EIO`, and the first two probes then started afresh, as all others do. The bug is in the sync *after* that.
With the fix, the last row's run is clean.

## A run that loosened its own limit

One failure may add 10 s to the longest wait without a fault. On a crowded machine that wait had reached 12 s, so the limit was 22.
Under `defer`, a run with a calm wait of over 3 s is now reported as overloaded, and ends with status 3.

What should `audit short` do on a small, slow machine?

- *Pass, with a warning.* Then a bug that stalls calls for 5 s passes `make test`, and so does any failure of the limit on a busy machine.
- *Run it again with less load.* That is running a test until it passes.
- *Hold it to 13 s and let it pass.* That checks the limit, but still lets the stall through.
- **Fail, and say why.** The load is already chosen beforehand by the number of processors. This is safe only if 3 s is far from
  what a slow machine does, and it is: see below.

| Where `short` ran, in a development build | Longest wait without a fault |
|---|---|
| 32 processors, shared with compilers at a load average of 120 | 0.13 s under `defer`, 0.20 s under `bounce` |
| Confined to 2 of those processors | 0.12 s under `defer`, with 3 nodes |

An overloaded run's violations are judged exactly as before. Capping its allowance would have reported the machine's slowness as a
failure that spread, and sent somebody to look for a bug.
