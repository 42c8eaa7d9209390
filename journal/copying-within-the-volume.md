+++
topic = "running"
about = "not built: why `copy_file_range` is left to the kernel"
+++

# Copying within the volume

**`copy_file_range` works, and the node does not serve it.** The kernel then copies through a pipe, by ordinary reads and writes. Nothing else was built.

For 512 MiB, in three rounds on four busy cores, with the processor time of all processes:

| | Seconds | Processor seconds |
|---|---|---|
| Writing it | 1.2, 1.5, 1.3 | 2.1, 2.0, 2.0 |
| Reading it on another node | 0.7, 0.8, 1.0 | 1.5, 1.8, 1.9 |
| Copying it on a third | 2.0, 1.6, 1.9 | 3.6, 3.1, 3.4 |

So a copy costs one read and one write, and no more. Extents cannot be shared, so a node that served the call would still fetch, check, sum and send every byte. It would save only the passes through the kernel, whose share I did not measure.

Against that, once a FUSE server has answered a copy, Linux throws away the destination's cached pages in that range, rounded out to whole pages, dirty or not. A store to a neighbouring byte through a mapping would be lost without a word.
A node could serve only files that it has no writable mapping of, and hold such opens back until the reply has been taken in. It would also have to copy gigabytes within one request's deadline, or else return short counts where programs now get whole ones.

The large gain needs counted extents, so that a copy moves no data. That is a change of format.
