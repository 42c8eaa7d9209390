# `O_CREAT` with `O_TRUNC` empties a file and gives `EIO`

**This bug is open.**

## How it shows

`O_CREAT` with `O_TRUNC` empties a file and gives `EIO` if it loses a race for the name twice. Try again.

## The cause

The kernel allows no third pass, and cannot always be given the rival file's size safely.

The background is in [Changes that land twice, late, or in the wrong place](changes-that-land-twice-or-late.md).

## What was tried

Nothing has been tried. The name could be frozen during the second pass.

## The test

None has been written yet. A create must meet a rival in both of its passes, which needs a volume with fixed delays. Three scripts that raced it with links and removals on three other nodes did not show it.
