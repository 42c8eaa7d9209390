# A healthy node's rename or `stat` gives `ESTALE`

**This bug is open.**

## How it shows

A healthy node's rename or `stat` gives `ESTALE` after waiting over 3 s for a fencing or a processor, or rarely after a lost race. Try again.

## The cause

The kernel starts a call over only once. A second pass is protected for 3 s, and can lose after that. The cases with a fencing are not traced.

The background is in [A second pass that cannot lose](a-second-pass-that-cannot-lose.md).

## What was tried

No cure has been tried. A script that raced renames beside a paused node did not show it.

## The test

[`rename-behind-fencing-gives-estale`](../tests/bugs/wrong/rename-behind-fencing-gives-estale.py) is expected to fail, though it may pass by chance. It starves second passes on a node whose daemon lacks `CAP_SYS_NICE`. The cases with a fencing have no script.
