+++
status = "fixed"
about = "the file position was wrong after an append that followed another node's"
+++

# The file position was wrong after an append

## How it showed

Two nodes appended to one log in turn, through handles that could only write. After 99 of 100 appends, the file position was not at the end of what had been written.

## The cause

The kernel fixes the position from its own size before it asks, and the reply carries only a length. Only nodes that could read a file were
[told of its growth](../telling-readers-of-growth.md).

## The fix

Every handle makes its node a watcher, and every open gives the kernel the file's size first. A supervisor still hides only the ends of files that can be read.
Otherwise [every appender under a size limit](hidden-end-kills-appender.md) would be killed by an outage.

## The test

`tests/bugs/wrong/append-position-is-wrong.py`, and `appender-is-left-behind`.

## The cost

Each growth now waits for a round trip to every other node that has the file open. Four nodes' appends fell from 4,800 and 4,700 a second to 1,700 and 3,600.
That compares a release build with a debug one, on a busy machine.
By reading, a host sends a message to each appending node for every group of appends, and a node that fails with the file open for writing holds its growth up until it has been fenced.
Both costs [have since been cut](../appenders-and-the-last-of-a-race.md).

## What is left

[Appends that race](racing-append-position-is-wrong.md) still get wrong positions.
