+++
status = "open"
class = "false-errors"
issue = "**`remove` cannot be used on a gateway's mount**. Use `rm -r` there."
scripts = ["removal-on-gateway-ends-removals-for-good"]
+++

# `remove` cannot be used on a gateway's mount

## How it shows

A model, as a tester of 0.7.0, found it.

Root clears an old tree out of a published folder with `glockworks remove`, on the gateway's mount, as the manual says root may change those folders. It is the volume's first removal, and it works.
From then on every `glockworks remove` on the farm fails with "Read-only file system", for the farm's own trees too.
Nothing mends it. `.removals` now belongs to the gateway, so neither side can delete or rename it, and `hand-over` refuses a name that begins with a dot, even with the farm stopped.
If the farm has had a removal first, the gateway's fails instead, so a published tree can never be given to `remove`.

Right: `remove` works on any node (P410, P477), and `hand-over` gives any top folder back (P396).

It takes plain use.

## The cause

`Records::try_to_add` in crates/cli/src/remove/records.rs makes `.removals` in the root. `crosses_sides` in crates/mount/src/session/sides.rs takes any `mkdir` there by a gateway's root for the publishing of a folder.
`folder_name` in crates/cli/src/gateway/mod.rs holds `hand-over` to the rules for a share's name.

## What was tried

Nothing yet.

## The test

[`removal-on-gateway-ends-removals-for-good`](../../tests/bugs/answers/removal-on-gateway-ends-removals-for-good.py) is expected to fail.
