+++
status = "open"
class = "wrong-data"
grave = true
issue = "**With `fence_agent = \"none\"`, programs on a failed machine can read old data,** through mappings, `sendfile`, `FIONREAD` and `getcwd`. That lasts for seconds after a freeze, a suspend or a cut link, and for good if the node's three processes are killed together or root aborts its mount. Configure a fence agent that cuts the power. This is left only where all nodes share one machine and have no fence agent, as under `glockworks up`."
scripts = ["frozen-machine-stale-mapping"]
races = ["killed-node-stale-mapping", "big-cache-stale-mapping", "aborted-connection-stale-mapping", "locked-page-keeps-old-end", "dead-mount-gives-old-fionread", "getcwd-on-fenced-node", "user-leaves-node-unwatched"]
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

## How far the cure has got

[It is cured](../no-lock-moves-without-proof.md) on every farm that has a fence agent, or several machines. The same cure for `glockworks up` is built, but not yet turned on.

## The tests

The scripts named at the top run under `glockworks up`, and are expected to fail. No script suspends a machine.
[`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) makes the same faults on a farm with a mock agent, and must show nothing.
