+++
status = "open"
class = "false-errors"
issue = "**`grow --size +N` adds twice if it is interrupted and run again**. Give the whole size."
scripts = ["grow-again-adds-twice"]
+++

# `grow --size +N` adds twice if it is interrupted and run again

## How it shows

A model, as a tester of 0.7.0, found it.

`grow --size +2G` is interrupted, and run again as the manual says. The disk and the volume get 4G, and can never shrink.
So `+20T` takes 40T of a thin host or pool. By reading, a run that fails because the masters are down, or that asks for `--wipe-old-groups`, does the same.

Right: "`--size +20T` adds that much. It can be interrupted and run again" (P115).
It takes plain use, and Ctrl-C. With CONTROL=1 the first run is left out.

## The cause

`run` in cli/src/grow.rs adds to the size of the disk, which the first run has already raised, and not to that of the volume.

## What was tried

Nothing yet.

## The test

[`grow-again-adds-twice`](../../tests/bugs/answers/grow-again-adds-twice.py) is expected to fail.
