+++
status = "fixed"
+++

# A file is run and open for writing at once if a master is full, or the node that runs it is fenced

## How it showed

One user's open files, on all nodes together, have taken a sixth of a master's memory: by default, 130,000 files. A file that the user then opens for writing can be run elsewhere while it is still open,
if it is new or gets its first execute bit after the open. A `write`, a truncate or an allocation then fails, but by reading a store through a mapping changes the running program.

And a fenced node's programs go on running, but other nodes can open them for writing until it has rejoined.

## The cause

[A claim keeps writers and runners apart](running-program-opened-for-writing.md). Nobody waits for that of a new file, or of one that has never been executable, so a refusal comes too late to fail the open.
A fenced node's claims are freed like its other locks.

## What was tried

[The claims that are waited for fail the open](running-program-can-be-written.md). [An `exec` always takes its claim, and a write asks again for one that was refused](full-master-lets-program-change.md).
With those, the scripts below still show the bug.

Two more were not built. Every open for writing could wait for its claim and fail without it. But a full master would then stop all new output, and [such a wait has been a bug before](open-for-writing-needs-master.md).
And a fenced node could kill all the programs that it runs from the volume. To keep its claims instead would leave a crashed node's programs busy for good.

## The fix

**The fenced half.** The other node's open still succeeds, since a fenced node's claims must end. But that node's pages are gone by then, so its program cannot go on until it rejoins. It then takes its claim again, and
[is killed](../a-lost-lock-ends-its-holder.md#a-running-program) if the file's contents have changed or a writer still has it open.

**The full master** is a refusal. The `exec` still succeeds, but the writer can no longer change the file by a mapping either. A fill that could be stored to asks again for any refused claim of that file's mappable handles, and a refusal recalls the writable pages.
It asks for all of those handles, and not just the one that faulted, since a reader's page would serve the writer's mapping too.

The cost is that while such a handle is open, and its master is still full, loads from that executable file give `SIGBUS` on that node, and so can reads through handles that were open before it.

## The test

[`full-master-loses-etxtbsy`](../../tests/bugs/wrong/full-master-loses-etxtbsy.py) demanded `ETXTBSY` from the `exec`. It now demands that, or else that every change fails, by a store, a store after a reader's load, and a write.
[`fenced-program-runs-new-bytes`](../../tests/bugs/lost/fenced-program-runs-new-bytes.py) replaces `fenced-program-can-be-written`, which demanded `ETXTBSY` from the open.
