# A rename between hot directories gives `EIO` with no fault

**This bug is open.**

## How it shows

Four programs on each of 16 nodes make files in four nested directories, and move them into the deepest. The store's answers are 40 ms late, for all nodes alike. Under the default policy,
a rename gave `EIO` after 25 s, and nobody was fenced. With one directory, and answers that were 0.1 s late, no call of as many programs took over 2.1 s.

## The cause

It is not traced. The rename ran out of its time. The background is in [Moves between directories](moves-between-hot-directories.md).

## What was tried

No cure has been tried.

## The test

[`hot-moves-give-eio`](../tests/bugs/wrong/hot-moves-give-eio.py) is expected to fail, though it may pass by chance.
