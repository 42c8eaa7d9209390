+++
status = "fixed"
+++

# A slow search for readers sent a fencing round every node

Under `up`, after a node's three processes were killed, the fencer looked at each descriptor of each thread of the machine. Beside one program with 200 threads and 5,000 files, that took over 4 s.
Its turn then ran out, the search was thrown away, and the next node began again. Calls gave `EIO`.

The plan was to renew the turn during the search. But [the end of the superblock](../a-machine-in-use-loses-power.md) had already replaced the search, and the bug went with it. [`slow-search-restarts-fencing`](../../tests/bugs/stuck/slow-search-restarts-fencing.py) keeps it away.
