+++
status = "open"
class = "false-errors"
issue = "**A directory's move can give `ESTALE`** if other nodes keep moving that directory too, while some node is cut off from its peers. It has changed nothing. Try again."
races = ["move-beside-cut-gives-estale"]
+++

# A directory's move gives `ESTALE` beside a cut

## How it shows

Nodes race to move one directory between two parents, while another node cannot reach them. After 3 to 13 s a move gives `ESTALE`, where it should succeed or give `ENOENT`.
[The outside recorder](../promise-checks.md#up-to-acc94ff6) saw that once, with seed 98254775. Its record was not kept, so the cause below is that of a script with the same calls, fault and symptom.

## The cause

Temporary lines logged each request, each answer to a lookup, and each order to start over. Three failures were caught, two of them on nodes that were not cut off, and all went the same way:

1. The first pass loses its race, and is told to start over.
2. The second pass [freezes its names](../a-second-pass-that-cannot-lose.md), which takes 1 to 3 s.
3. Its lookup of the source is answered, rightly, with the directory. But by then 3 s have passed since the pass, or the freeze that it joined, began. So the first freeze may have run out, as in [the known limit](rename-behind-fencing-gives-estale.md), and been renewed.
4. The call gives `ESTALE` with no further request. So the kernel made the error, and was never asked to rename anything.

By reading, the kernel does that when its entry for the directory is still under the other parent: to move it needs the lock that the rename itself holds.
A second pass waits for this kernel to follow other nodes' moves, but for at most 2 s, and only for those that it has heard of. During a cut each announcement can take a second. Which of the two gaps it was is not traced.

Nothing is lost, and no answer is wrong. The script adds up the moves that succeeded, and the sum matched the directory's place on every node in all ten runs that gave the error.

One run of 41, with six clusters on two cores, also gave a healthy node `EIO` after 2.7 s. That was not traced.

## What was tried

The commit "Try following unannounced moves at a second pass's first stop" has the entry moved while the pass holds no lock of the kernel's. It also keeps a pass from waiting for its own freeze to run out.
The error came in 1 run of 12, against 5 of 20, which proves nothing, so it was reverted. In that run a later check of a parent took 3.8 s, which outlasts any freeze. So the pass would have to prepare again after each long wait.

## The test

[`move-beside-cut-gives-estale`](../../tests/bugs/wrong/move-beside-cut-gives-estale.py) shows it in some runs. It fails the suite if the moves do not add up.
