# A call gives `EIO` as the store comes back from a pause of 12 s

**This bug is open.**

## How it shows

A call gives `EIO` as the store comes back from a pause of 12 s if another node had just changed its directory's mode. Try again.

## The cause

The time allowed for giving the kernel a new mode runs on through the pause.

The background is in [Late replies and old modes](late-replies-and-old-modes.md).

## What was tried

Nothing has been tried.

## The test

[`chmod-in-outage-gives-eio`](../tests/bugs/wrong/chmod-in-outage-gives-eio.py) is expected to fail.
