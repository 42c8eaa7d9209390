+++
status = "fixed"
+++

# With no fence agent, a failed machine can show old data

## How it shows

A farm says `fence_agent = "none"`, as `glockworks up` does, or `cuts_power = false`. A node fails, its locks move, and another node changes a file. Programs on the failed machine can still get the old answer.

| When | What is old |
|---|---|
| [The machine was frozen](frozen-machine-stale-mapping.md) or [suspended](suspend-gives-stale-reads.md) | Mapped pages, and after a suspend names and attributes, for a second or two |
| [It is cut off, with gigabytes mapped](big-cache-stale-mapping.md) | Mapped pages and `sendfile`, for seconds |
| [Its three processes are killed together](killed-node-stale-mapping.md), or [two are and cannot be replaced](user-delays-supervisors-start.md) | The same, for good |
| [Root aborts its mount](aborted-connection-stale-mapping.md) | The same, for good |
| [A page stays locked](locked-page-keeps-old-end.md) | The end of that file, for `sendfile` |
| It is fenced or dead | [`FIONREAD`](dead-mount-gives-old-fionread.md) and [`getcwd`](getcwd-on-fenced-node.md) |

## The cause

The kernel gives each of these answers without asking the file system, and nothing on the machine can be relied on to run first. Each linked file has what was tried.
Only the loss of power is certain, which is why [a farm must now choose this by name](../no-lock-leaves-a-machine-with-power.md).

## The fix

[No lock moves without proof](../no-lock-moves-without-proof.md) that the pages are gone. That leaves the last row, which is [open for every machine that keeps its power](spared-machine-gives-old-fionread.md).

Still open: [with no fence agent, a dead machine's locks wait for an operator](locks-wait-for-operator.md).

Still open: [the proof on one machine can miss a reader](unlisted-ring-is-not-seen.md).

## The tests

`far-machine-stale-mapping` has a machine that cannot be asked, and `new-era-leaves-old-end` a new era. The scripts of the linked files run under `glockworks up`. No script suspends a machine.
Five of them demanded that the other node's write return at once: `killed-node-stale-mapping`, `aborted-connection-stale-mapping`, `user-leaves-node-unwatched` and the two about a locked page.
Each now lets it wait for proof, and demands that it succeed once the old page is gone.
[`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) makes the same faults on a farm with a mock agent, and must show nothing.
