+++
status = "fixed"
+++

# A race to create one file slows every walk through its directory

## How it shows

In 6 of 16 runs of `bench render` on 96 nodes, the search for shaders took 13 to 44 ms in place of 2 to 7, for 3 or 4 s.

## The cause

A create takes the directory's lock before it looks for the name, so each loser counts as a second writer, and the directory turns hot. No kernel may then cache its names.
Only calls to its host can cool it, and walks make hardly any. [The journal](../a-frame-painted-at-once.md#slow-walks) has the counts, and a cure that is written but has never run.

## The test

[The script](../../tests/bugs/hangs/race-to-create-slows-walks.py) counts the kernels' requests for 200 walks, two seconds after one node's create and after a race.
