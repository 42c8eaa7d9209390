+++
topic = "running"
+++

# Looking into a stuck farm

`locks` used to print `Inode/4574405977243157706/0` and node names, which is the lock dump that admins already
suffer. It had to give paths, processes and the chain of waits. The main job is short of processor, so that had to cost
next to nothing while nobody looks.

## From an inode to a path

Only the last of these was built. The others were reasoned about, not measured.

- **Read the disk.** A file has no pointer to its directory, so that is a scan of 30 million names, and a frozen node's
  new names are only in its journal.
- **Remember names at each lookup**, in a table of fixed size. Every lookup pays, and the file that has been locked
  since the evening is the one that has been evicted.
- **Ask the kernel**, which has a name for whatever a program uses. `open_by_handle_at` with `O_PATH` sends the daemon no
  request, so it works on the very inode that is stuck. It needs a handle on the mount's root, and opening that does wait
  if the root or the lease is stuck. So it runs on another thread, gets 0.6 s, and only names are lost.

The kernel does not know a file whose first lookup is still waiting, which is just what happens behind a frozen writer.
But that lookup carries the name, so a call that has to wait is listed with it.

## From a lock to a process

The lock client knows its holders only as a count. Passing the caller down would have touched every signature in `fs`.
A node is one thread, so instead it notes whom it is polling for, and each hold and wait copies that. Ages come from the
clock reading that the lock client takes anyway.

Under `bench render` on 8 nodes, flat out, in a test build, 0.93% of the nodes' 38,371 `perf` samples fell in this code. Half
of that is in the wrapper that polls a call, and includes whatever was inlined into it. The machine was too busy for a
comparison of throughput with and without.

## Mistakes

- Names were first asked for after all nodes had answered, or timed out. With a frozen node that was 1.5 s later. In one
  trial the node was fenced in between, the programs ended, and `locks` said that a holder had exited. Each node is now asked
  as soon as it has answered.
- The first chain stopped at `flock`, which holds the lock while its child does the waiting. Following every parent to its
  children would call it a deadlock whenever a child waits for its parent's lock, so only that command is followed.

## The demo

It first offered 12 tasks a second for each core. On a machine that others were using (load over 100), 16 nodes did 148 of
the 216 offered. Waits passed 5 s before the first kill and reached 22 s, 102 tasks were never begun, and it rightly said
FAILED. It now runs flat out for 3 s, and offers 30% of that, but at least 12 for each of the first eight cores.

Its next run had 8 nodes on the same busy machine, which then carried only 104 tasks a second. A
stall of a second at 26 s had no fault behind it. It came at about the 768th task, when the fourth frame was created. Polling
`locks` through 70 s at 30 tasks a second, with no faults, caught two more (p99 843 ms, median 35 ms). Each was a `create` that
wanted `frames` exclusive, behind one shared holder that was emptying its kernel's cache. Probably that holder was waiting out a
name's timeout ([recalling-names.md](recalling-names.md)), which a folder earns when it changes only every 9 s. It has been mended since, by letting such names lapse, and the README's picture is of a later run.

## Not checked

Grafana was not available, so the dashboard's queries have been run on Prometheus, but its layout has never been seen. The commands
have not been tried on a large farm: `status` has seen 16 nodes, and the others 8.
