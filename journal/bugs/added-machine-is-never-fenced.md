+++
status = "fixed"
+++

# A machine that was added while the farm ran could not be fenced

A node read `[fence_agent.machines]` only as it started. So adding one machine meant restarting all the others, and their jobs. If that was skipped, the agent ran without the new machine's options, and failed for good.

A node now reads the file again before each run of the agent, on a thread, with the same checks of its owner. If that fails, the run uses the last list. A new era's sweep does not, and is handed on: an old list could leave out a machine that still has pages.

| Other options | Against it |
|---|---|
| Read it at `SIGHUP` | That is a shutdown's signal, and a clean stop. A forgotten signal would also show only at a failure |
| Keep the list in the view, from each joiner's own entry | The options can hold passwords, and a new era has no view |

The test is [`added-machine-is-never-fenced`](../../tests/bugs/stuck/added-machine-is-never-fenced.py).
