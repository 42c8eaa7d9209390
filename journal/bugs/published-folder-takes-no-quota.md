+++
status = "open"
class = "false-errors"
issue = "**`quota set` fails for a published folder**. Run it on the gateway's mount."
scripts = ["published-folder-takes-no-quota"]
+++

# `quota set` fails for a published folder

## How it shows

A model, as a tester of 0.7.0, found it.

Root runs `glockworks quota set` for a published folder, on a node of the farm. It fails with "Read-only file system", and so does `quota remove`. Artists' folders are where a quota is most wanted.
It works only on that gateway's private mount, which neither the message nor the manual says. There in turn a user's quota cannot be set.

Right: "Root sets and removes quotas on any node" (P470). A quota changes nothing that a workstation remembers.

It takes plain use.

## The cause

`Target::change` in crates/cli/src/quota.rs sends the order as a `setxattr` on the folder, and `crosses_sides` in crates/mount/src/session/sides.rs refuses every `setxattr` on another side's inode.

## What was tried

Nothing yet.

## The test

[`published-folder-takes-no-quota`](../../tests/bugs/answers/published-folder-takes-no-quota.py) is expected to fail.
