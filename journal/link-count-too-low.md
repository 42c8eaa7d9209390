# `link` gives `ENOENT`

**This bug is open.**

## How it shows

`link` gives `ENOENT` in a rare race with the removal of a name that another node has just made. Try again.

## The cause

If the kernel dropped the reply that told of that name, its link count is too low, and the removal takes it to zero. This is by reading.

The background is in [A `link` that found its file without a name](link-beside-unlink-gives-enoent.md).

## What was tried

The same race without a dropped reply is cured.

## The test

None has been written yet. The reply that carries another node's link must be overtaken, just before a removal and a `link`.
