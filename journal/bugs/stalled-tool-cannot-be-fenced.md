+++
status = "open"
class = "lost-data"
grave = true
issue = "**A format or a repair that has stood still can wake and destroy later files**, on a device with `fencing = \"agent\"`. Make sure that the first has ended, or its machine is off, before you run another."
scripts = ["stalled-tool-cannot-be-fenced"]
+++

# On a device that only an agent fences, a format or a repair that has stood still can still write late

## How it shows

A format or a repair that has stood still can wake and destroy later files, on a device with `fencing = "agent"`. Make sure that the first has ended, or its machine is off, before you run another.

The developer who [cured this for disks that have keys](stalled-repair-writes-late.md) found what was left. It has been shown for a format. For a repair it is by reading,
and takes one that stood still just before its first write, or an operator who wrongly gave `--fence-crashed`.

## The cause

Such a device takes a write from anybody. A tool that has not written yet has left no mark, so the next one cannot know of it, or whose power to cut.

## What was tried

A repair that finds another's mark is now refused without `--fence-crashed`. No check by the tool itself can be exact, since it can stand still between that check and its write.
One fix is left to try, and has not been built: a tool could first leave its machine's name in a sector of its own, and whoever comes next could run the fence agent on that machine.

## The test

[`stalled-tool-cannot-be-fenced`](../../tests/bugs/lost/stalled-tool-cannot-be-fenced.py) is expected to fail.
