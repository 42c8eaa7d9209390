+++
status = "fixed"
+++

# `grow --size +N` adds twice if it is interrupted and run again

## How it showed

A model, as a tester of 0.7.0, found it.

`grow --size +2G` is interrupted, and run again as the manual says. The disk and the volume get 4G, and can never shrink.
So `+20T` takes 40T of a thin host or pool. By reading, a run that fails because the masters are down, or that asks for `--wipe-old-groups`, does the same.

Right: "`--size +20T` adds that much. It can be interrupted and run again" (P115).
It takes plain use, and Ctrl-C. With CONTROL=1 the first run is left out.

## The cause

`run` in cli/src/grow.rs adds to the size of the disk, which the first run has already raised, and not to that of the volume.

## The fix

A plus adds to the volume, unless that fills its disk. The disk's size was the wrong start, since the first run had already raised it.

## The cost

Nothing in a task.

## The test

[`grow-again-adds-twice`](../../tests/bugs/answers/grow-again-adds-twice.py).

A second model attacked the fix with nine growths in a row, from none to 1G, and found nothing.
