+++
topic = "running"
about = "what release 0.6.0 made of an NFS or SMB server's record locks"
+++

# A gateway's locks

A server turns its clients' locks into record locks, and something is lost on the way. Release 0.6.0 knew the servers, and put back what it could, as told here. [One writing side](one-writing-side.md#locks) has replaced all but the last of these.

## A `flock` comes as a record lock

So it [did not exclude the farm's](bugs/workstations-flock-two-holders.md). A server's lock on the last byte but one now has a *twin* among the `flock`s, which is taken first and dropped last.

| Option | Verdict |
|---|---|
| Let the two kinds exclude each other everywhere | A program that takes both would wait for itself. Not built |
| A twin only for a lock on the whole file | Samba leaves out the ranges that its process holds already, so it may never ask for the whole. Not built |
| A twin that is a plain `flock` | Its upgrade gives the shared lock up first, though a client whose upgrade fails keeps its own. Not built |
| **A shared twin on byte 0, and an exclusive one on byte 1** | Chosen. A program's `flock` covers both, and the masters need no change |

## Samba counts by process, and locks by description

It asks only for ranges that its process lacks, and unlocks only those that none of its handles needs. So [a close freed another handle's lock](bugs/smb-close-frees-others-lock.md).
The node now takes the process for the owner, and a close hands what is left to another of its handles.

## A question looks like a downgrade

So [`F_GETLK` weakened a lock](bugs/smb-lock-test-weakens-lock.md). The node makes no downgrade for Samba, which [has a cost](bugs/smb-downgrade-stays-exclusive.md).

## Samba ignores `ENOLCK`

So it [gets `EIO`](bugs/smb-far-lock-is-not-held.md).
