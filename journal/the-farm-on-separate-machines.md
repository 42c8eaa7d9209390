+++
topic = "speed"
about = "96 nodes with their own processors and links: the rate that they carry, and losses of power and partitions at that rate"
+++

# The farm on separate machines

## The questions

Both were written down before any machine was started. On one machine the nodes share 32 cores and one kernel, and have no link to fill, so it can answer neither.

1. [Last time](where-the-time-goes.md#on-separate-machines), 96 machines carried 1,000 tasks a second, and fell to 748 when offered 2,000, because appends to the shared log waited for commits. [They no longer do](telling-readers-first.md). Does the peak hold now? If not, what gives?
2. At the highest rate that the farm carries, do the promises hold through a loss of power at a node, a master and the store, and with a node or a master cut off? What does each cost the other nodes? Is any healthy machine fenced?

The first is about 96 nodes, and the second about that farm's rate, so fewer machines would not answer them.
