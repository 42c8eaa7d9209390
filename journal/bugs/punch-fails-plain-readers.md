+++
status = "fixed"
+++

# A punch made plain reads give `EIO`

## How it showed

An independent tester of file contents found it, on release 0.5.0. Three programs read through a file with `O_RDONLY` while another punched it through `O_RDWR`. The punch took 2.6 s, and the reads failed.

## The cause

The kernel's wipe waits for each fill in its range, and goes on until it finds the range empty. Each fill was held for 20 ms, so the wipe followed the readers at that pace. After 2.5 s all fills were failed.

## The fix

Plain reads are held only until [the range's mappers are detained](../detaining-a-late-fault.md). Steady readers could still keep the range from ever being empty, so after 64 fills they are detained too.
A late wipe can only drop a whole page, so a plain read of one no longer fails. One of an edge, or beside a zeroing that may extend the file, [still does](punch-beside-faults-gives-ebusy.md).

## The cost

A reader that is detained waits for the punch, and its `sendfile` can end short.

## The test

[`punch-fails-plain-readers`](../../tests/bugs/answers/punch-fails-plain-readers.py), whose longest punch now took 0.16 s, and [`steady-readers-hold-up-punch`](../../tests/bugs/stuck/steady-readers-hold-up-punch.py), with 0.29 s.
