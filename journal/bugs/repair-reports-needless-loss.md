+++
status = "open"
class = "false-errors"
issue = "**A repair can say that names may have been lost,** if a slot is damaged and the host of a hot directory had crashed earlier. Compare with a backup."
races = ["repair-reports-needless-loss"]
+++

# A repair reports a possible loss for a damaged slot

`glockworks-sim replay repair 17` failed at b1719299: the repair reported a possible loss for a damaged slot's claims. That seed is not among those of `make test`, and the run has no quota.
That seed has not been traced.

## The cause

A hot directory lists the slots that may hold changes to its names, and its host takes them off as it resigns. If the host crashes, they stay listed until the directory is used again.
The repair cannot tell that a damaged slot held nothing, so its warning is all that the disk allows. Clean stops of the nodes, even in the middle of their work, left no slot listed in two tries.
By reading, the simulator's `is_derived` is then wrong to expect that every slot can rot at no cost.

## The test

[`repair-reports-needless-loss`](../../tests/bugs/answers/repair-reports-needless-loss.py) shows the same report on real mounts.
