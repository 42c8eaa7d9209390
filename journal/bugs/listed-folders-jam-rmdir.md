+++
status = "open"
class = "hangs"
issue = "**Hundreds of jobs that remove folders from one directory jam, and get `EIO`**, if other nodes have listed it. Have one job remove them."
scripts = ["listed-folders-jam-rmdir"]
+++

# Hundreds of jobs that remove folders from one directory jam, and get `EIO`

## How it shows

A model, as a tester of 0.7.0, found it.

Many jobs remove their own empty scratch folders from one shared directory. If the other nodes have run `ls -l` there, the farm
removes 8 a second, with idle processors, and after 25 s most of the calls give EIO. Each daemon grows to about 600 threads.

Here 8 nodes have 128 jobs each. It is the farm's total that counts: 24 nodes with the brief's 42 each show it too, and so do
8 with 75. N and JOBS in the environment give those shapes. Some calls pass 30 s, and a lookup in that directory has waited 26 s.

Right: all 4,096 folders go in a second or two, as they do if nobody has looked at them (the control).
It breaks P8 (handoffs in one directory do not collapse), P37 (no false error without a fault), P98 (256 threads) and at times P13 (30 s).
It takes plain use: no fault.

## The cause

A removal is announced to each node that knows the folder. There `discard`, in
mount/src/metadata/removed.rs, has a thread walk through the entry. That thread then goes on to wait for the parent's lock, behind
all of that node's own queued `rmdir`s. So each removal in the farm uses up one thread of `Lane::Call` on every node. That pool
(`watch`, in machine/src/linux/blocking.rs) grows ever more slowly, down to one thread in 128 ms, and each removal waits for one.
The slower the removals, the longer the threads stay.

## What was tried

Nothing yet.

## The test

[`listed-folders-jam-rmdir`](../../tests/bugs/stuck/listed-folders-jam-rmdir.py) is expected to fail.
