+++
status = "fixed"
+++

# One long write could not mend a damaged file

A model found it, as a tester of 0.7.0.

## How it showed

A `write` of 4 MiB over a whole damaged file gave `EIO`, unless its buffer began at a page's edge.

## The cause

The kernel cuts a call by its buffer's pages. A piece that ended within a damaged block seemed to keep the rest of it.

## The fix

If a piece fails at its last block, and its call is seen to cover that block, those last bytes are withheld and written with the next piece (`mount::pages::long_writes`).

The tester's script wrote the old bytes, and passed as soon as [the old sum could vouch for the result](mended-sector-blesses-its-neighbour.md). That was luck: the damage lay in the first part. It now writes new bytes.

A short write at the block's edge was the other option, but programs that write a frame at once rarely expect one.
If the call is cut short just there, its count includes the withheld bytes. The block then still gives `EIO`, and so does a write that goes on from there, unless it mends the block.
A call that the node cannot look into, such as one by `io_uring`, still gets `EIO`.

A second model attacked it with `pwritev`, calls that end in a damaged block, and a faulty buffer. Only the last gave [a false count](cut-write-counts-withheld-bytes.md).

## The cost

None without damage.

## The test

[`whole-rewrite-cannot-mend-damage`](../../tests/bugs/answers/whole-rewrite-cannot-mend-damage.py) fails without the fix.
