+++
status = "fixed"
about = "in a trial's code, which no release had"
+++

# Five stale reads were once seen on Linux 6.1

## How it showed

A trial of cached writes saw five in its `mixed` check. They ended when it stopped going round a page that another thread was reading. They were never reproduced.

## The cause

By reading, the trial asked `mincore` whether a write's last page was valid, and that [can be wrong in two ways](../writing-through-the-cache.md#the-trials-five-stale-reads). A recall then went round a valid page.

## The fix

No release asks `mincore` there. A recall goes round a page only if the node has not handed it out, and none is handed out while a piece lands. No code was changed for this verdict.

## The test

`share mixture`, in [`guest/sharing`](../../tests/guest/sharing.sh), mixes stores, writes and reads of the same pages on two nodes with Linux 6.1, and fails at any stale read. So does the simulator's `old-writes`.
Neither has been run on the trial's code, so neither has been seen to fail for these five. The simulator did fail 47 seeds of 600 for [a design that always went round the last page](../writing-through-the-cache.md#the-options).
