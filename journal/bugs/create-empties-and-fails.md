+++
status = "fixed"
+++

# `O_CREAT` with `O_TRUNC` emptied a file and gave `EIO`

## How it showed

By reading, and then in the simulator. A create lost the race for its name in both of its passes. It emptied the rival's file, and failed.

## The cause

A second pass emptied the file inside the `CREATE` request, since the kernel allows no third. Only afterwards could it learn that another program on its node had opened the file meanwhile,
so that the kernel could not safely be given the new size.

## The fix

A `CREATE` never empties a file. With `O_TRUNC` it always starts over, and the kernel then opens and truncates in its usual way. A second pass freezes the directory in which it finds its name missing, so it meets no rival.
That now holds too if the first pass was stopped at a freed inode, or at a directory on its way.

## The test

`a_create_that_loses_twice_does_not_both_empty_the_file_and_fail` in the simulator's scripts.

## The cost

A second pass that gets no processor until its freeze has run out, and meets a rival again, now always [gives `ESTALE`](rename-behind-fencing-gives-estale.md), and changes nothing. Most such calls used to succeed.

## Attempts to break it

Up to 24 programs on up to 12 nodes opened one or two names with `O_CREAT` and `O_TRUNC`. Others removed or renamed the file, replaced it by a symbolic link, or removed, replaced or moved its directory.
Some runs had busy processors, a store that was 40 ms late, or a node that was paused for 3.2 s again and again. About 20,000 opens succeeded, and none gave `ESTALE` or `EIO`. Before the fix, about 13,000 succeeded, two gave `ESTALE` and one `EIO`.

A second pass now freezes a directory for a plain `open` too, if its file was freed under it and the name is then missing. By reading, that costs such a reader a turn at the lock on the tree.
