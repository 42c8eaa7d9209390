+++
status = "open"
class = "false-errors"
issue = "**A write can give `ENOSPC` because programs have read holes** of files that are open with `O_RDWR` on their nodes. That takes up to 16 GiB for each node, or a sixteenth of a smaller volume. Close those files, or open them only for reading."
races = ["read-holes-fill-volume"]
+++

# Reading holes takes the room that a writer needs

## How it shows

An independent tester of fixes found it in trying to break [the loans](../lending-blocks-to-holes.md), which cause it. It breaks P19 and P37, with no fault.

A volume of 1 GiB had 208 MiB free. On each of four nodes a program read 48 MiB of holes, through a read-only mapping of a handle for reading and writing. A fifth node's write of 128 MiB then gave `ENOSPC`.
With handles for reading only, or with the build from before the loans, it succeeded. With 40 MiB free, one reader was enough to fail a write on its own node.

## The cause

Only a fault that finds no room calls loans in, and only its own node's. A write does not.

## What is left to try

Nothing has been tried. A node could call its loans in before it gives `ENOSPC`, and whenever the volume's counts show little room.

## The test

[`read-holes-fill-volume`](../../tests/bugs/wrong/read-holes-fill-volume.py) is expected to fail. The loans end if a lock leaves for any other reason, so it is listed as a race.
