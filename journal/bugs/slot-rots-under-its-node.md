+++
status = "open"
class = "false-errors"
issue = "**If a block of a mounted node's own list of deleted files rots, that node can give `EIO` for deletions and truncates.** Mount it again, and it takes another slot."
no_test_yet = "It needs the node to evict a block of its slot's tree, which its reaper reads twice a second."
+++

# A slot that rots while its node has it

It is what is left of [a rotten slot that crippled each node](rotten-slot-tree-cripples-node.md), and is known only from reading. A node checks its slot's tree when it joins. If it later evicts a block, and that has rotted when it is read again, calls that add to the tree fail.

The node could join again by itself. That was not built, since it would kill the programs that hold locks there.
