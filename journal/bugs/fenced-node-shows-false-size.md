+++
status = "open"
class = "wrong-data"
issue = "**With no fence agent, a fenced node's kernel takes its open files to be 2^62 bytes long**, until it has joined again. An append then gives `EIO`, or `SIGXFSZ` under a limit, and a `copy_file_range` within a file can fail for 25 s more. A `stat` or `SEEK_END` that stands still just then can give that size, and a truncate can wait 25 s for a fault. Call again, or use an agent."
scripts = ["fencing-kills-appender"]
+++

# With no fence agent, a fenced node's kernel goes by a false size

## How it shows

These are what is left of [`hidden-end-kills-appender`](hidden-end-kills-appender.md), [`hidden-end-is-seen`](hidden-end-is-seen.md) and [`hidden-end-stalls-truncate`](hidden-end-stalls-truncate.md), now that [a mere lapse hides no end](../no-lock-moves-without-proof.md).
The first is shown at a fencing. The others follow by reading.

## The cause

A fenced node's locks move before it has opened its files again, so others can grow them unheard. Only a false size keeps `sendfile` from stopping at the old end.

## The fix, with an agent

[A machine that has a file open loses its power](../a-machine-in-use-loses-power.md) before its locks move, so its ends are not hidden.

## The case for a limit without one

`sendfile` at or past the kernel's size returns 0 and sends no request, and a frozen or cut-off node cannot learn the true size. So once another node has grown the file, one of four things is so.

| The program | What that breaks |
|---|---|
| Goes on with the old size | It is told that a file ends where it does not: a stale read on a fenced node, which the brief forbids |
| Has kept the locks from moving | One frozen node would freeze the farm, which the brief forbids |
| Has been killed | 88d72193 built this, and it ends the bug. But every job with a file open then dies at a fencing, where P46 promises that its files stay usable. A farm that accepts that has an agent |
| Goes on with a size that is too large | This bug |

No write lands by that size: see [`hidden-end-makes-huge-file`](hidden-end-makes-huge-file.md) and [`fencing-throws-position-to-far-end`](fencing-throws-position-to-far-end.md).

## Why it is open

[A check of that argument](../checking-the-verdicts.md), by a model and by reading, found it short of a proof.
The third row is a fix that was built and works. It breaks P46, which is our own promise, and which a farm with an agent has just given up. The brief lets a cut-off node's calls fail, and the main job survives a killed node.
The table also lacks a row: through a handle with `FOPEN_DIRECT_IO`, `sendfile` does send a request (`fuse_splice_read`). That would cost the page cache, and was not measured.

**Next:** use 88d72193 on farms with no agent. That deletes the hidden ends, and P46 then reads the same on every farm. If P46 is worth more, that is a choice, and this stays an open bug.
Most of that work is in the tests. `up` has no agent, and [7 of 30 scripts with faults](../programs-outlive-their-node.md#why-killing-lost) had their own checker killed by that commit. So those, the audit and the simulator must first watch from outside the failed node.

## The tests

[`fenced-node-shows-false-size`](../../tests/bugs/wrong/fenced-node-shows-false-size.py) has an agent, and passes. [`fencing-kills-appender`](../../tests/bugs/wrong/fencing-kills-appender.py) has none, and is expected to fail.
