+++
status = "fixed"
+++

# A rename's late reply brought back the path of a removed directory

## How it showed

One node renamed a directory, and another removed it under its new name before the rename had returned. After that `rmdir` had returned, `getcwd` on the first node gave a path again, for up to 3 ms.

## The cause

A rename had been made to [wait for the other kernels](getcwd-lags-behind-rename.md) after giving up its locks, so a removal could overtake its reply. The node discarded the entry and said so.
But the kernel then took in the reply, and `d_move` gave the directory an entry again. That was discarded too, but the remover no longer waited for it.

## The fix

A node that hears of the removal of a directory whose rename it has yet to answer waits for that reply, discards the entry again, and only then answers the remover.

## The test

[`late-rename-revives-path`](../../tests/bugs/wrong/late-rename-revives-path.py). Without the fix, the path came back in 5 to 12 of its 16 rounds.

## The cost

Such a removal waits for the rename, which takes up to 0.1 s while no node is silent.

## What is left

A node answers a remover after a second in any case. A rename that waits for longer, for a node that has fallen silent between its two answers, can still bring the path back for a moment.
That is listed with [the lag behind a rename](getcwd-lags-behind-rename.md).
