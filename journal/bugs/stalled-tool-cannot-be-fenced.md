+++
status = "fixed"
+++

# On a device that only an agent fences, a format or a repair that had stood still wrote late

## How it showed

On a device with `fencing = "agent"`, a format stood still before its first write. The operator formatted again, and a node synced a file. The first format woke, and wrote its empty volume over that.
The developer who [cured this for disks that have keys](stalled-repair-writes-late.md) found what was left.

## The cause

Such a device takes a write from anybody. A tool that had not written yet had left no mark, so nobody could know of it.

## What was tried

It was judged to have no fix, since a tool can stand still between any check and its write. That is true, and it was the wrong conclusion. The write need not be stopped, if nothing that it could destroy is ever written.

- **A sector for each machine, and the fence agent for whoever is named there.** That was the plan. But a tool may run on a machine that the agent does not know, machines' lists can differ,
  and to power off an administrator's machine because a format is slow is worse than to refuse.
- **One shared sector.** Two tools can both read it blank, and both go on.
- **Two shared sectors**, as in the fast path of Lamport's mutex. This was kept.

## The fix

A tool signs one sector, sees that the second holds no claim, writes its claim there, and sees that its signature still stands ([`tool_claim`](../../crates/format/src/tool_claim.rs)). Only then does it check that the ledger is as it first found it.
A node writes the ledger as it joins, and then reads the claim. So a tool that stands still before its claim finds the volume used, and stops. One that stands still after it keeps nodes and other tools out, and they name its process and machine.
No clock is involved. A killed tool's claim stays until the operator adds `--fence-crashed`, which `format` now has too.

On every kind of disk, `format --force` now also stops if a node has been in since it began.

The first build released the claim through the tool's own handle, which withdrawing its key had ended. Every format on such a device failed. It now opens another.

## The test

[`stalled-tool-cannot-be-fenced`](../../tests/bugs/lost/stalled-tool-cannot-be-fenced.py) has its old scene, and now one after the claim, and both ways out.
`crates/format/tests/format/claiming.rs` tries all 3,432 orders of two tools' requests. It fails without the last reading of the signature.

## The cost

Three writes and two reads for each tool, and one read for each join, only on such a device. Two tools that start together may both lose, and leave a claim. The two sectors were unused, so the format is the same.

## What is left

`--fence-crashed` is the operator's word, as it is for crashed nodes, and a program of release 0.1.0 leaves no claim.

A second reader found the script's replacement stricter than the one before, and [mended a gap](format-takes-ledger-back.md) for a node that is turned away during a format.
