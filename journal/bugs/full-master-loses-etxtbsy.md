+++
status = "open"
class = "two-holders"
issue = "**A file can be run and open for writing at once** while the node that runs it is fenced, or if it was created or made executable by a user whose open files have taken a sixth of a master's memory, by default 130,000 files. Replace programs by renaming."
races = ["full-master-loses-etxtbsy", "fenced-program-can-be-written"]
+++

# A file is run and open for writing at once if a master is full, or the node that runs it is fenced

## How it shows

One user's open files, on all nodes together, have taken a sixth of a master's memory: by default, 130,000 files. A file that the user then opens for writing can be run elsewhere while it is still open,
if it is new or gets its first execute bit after the open. A `write`, a truncate or an allocation then fails, but by reading a store through a mapping changes the running program.

And a fenced node's programs go on running, but other nodes can open them for writing until it has rejoined.

## The cause

[A claim keeps writers and runners apart](running-program-opened-for-writing.md). Nobody waits for that of a new file, or of one that has never been executable, so a refusal comes too late to fail the open.
A fenced node's claims are freed like its other locks.

## What was tried

[The claims that are waited for fail the open](running-program-can-be-written.md). [An `exec` always takes its claim, and a write asks again for one that was refused](full-master-lets-program-change.md).
With those, the scripts below still show the bug.

Two fixes are left to try, and neither has been built. Every open for writing could wait for its claim and fail without it. But a full master would then stop all new output, and [such a wait has been a bug before](open-for-writing-needs-master.md).
And a fenced node could kill the programs that it runs from the volume. To keep its claims instead would leave a crashed node's programs busy for good.

## The test

[`full-master-loses-etxtbsy`](../../tests/bugs/wrong/full-master-loses-etxtbsy.py) and [`fenced-program-can-be-written`](../../tests/bugs/wrong/fenced-program-can-be-written.py) are expected to fail.
