+++
status = "fixed"
+++

# `FIONREAD` gave nothing for a log that was left open

## How it showed

A file was open on one node while another kept appending to it. After a second or two `FIONREAD` gave 0, with no fault.

## The cause

To spare the appender a round trip, an idle reader's node hid the file's end from its kernel, by giving it a size of 2^62. Some calls go by that size alone.

## The fix

That mechanism is deleted, with its look at every runnable thread of the machine. Only a supervisor still hides an end, when its node has lost the lease.

## The test

`tests/bugs/wrong/fionread-of-idle-reader.py`, and the simulator's `an_idle_reader_is_told_of_every_append_and_finds_the_end`.

## The cost

Each append to a file that is open elsewhere waits for a round trip, however idle the reader. That was [measured earlier](../telling-readers-of-growth.md)
at about 1,300 appends a second for one appender, against 10,000 to 37,000. Hot files are as before.

## What is left

A shrink needed [another fix](fionread-gives-old-size.md).
