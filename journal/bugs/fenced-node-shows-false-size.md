+++
status = "fixed"
+++

# With no fence agent, a `stat` or `SEEK_END` on a failing node gives 2^62

## How it shows

A program asks for a file's size just as its node is fenced or crashes, and stands still in the kernel for 125 ms. Or the daemon freezes just as it is to answer a `SEEK_END`, and wakes after its fencing.

## The cause

A fenced node's locks move before it has opened its files again, so others can grow them unheard. Only a false size keeps `sendfile` from stopping at the old end.
That size was set after a fixed time, which proves nothing about a thread that has no processor.

## The fix

With an agent, [a machine that has a file open loses its power](../a-machine-in-use-loses-power.md), and a fencing hides no end.
Without one, [an end is hidden only when no call can still return it](../hiding-ends-exactly.md). That file has the options, and what is left.

The false size still makes some calls fail, which is [a bug of its own](fenced-node-fails-appends.md).

## The tests

[`fencing-shows-hidden-end`](../../tests/bugs/wrong/fencing-shows-hidden-end.py) has no agent. Before the fix it misled 1 of 1 programs at a freeze, 10 of 16 at a fencing and 8 of 16 at a crash.
[`fenced-node-shows-false-size`](../../tests/bugs/wrong/fenced-node-shows-false-size.py) has an agent.
