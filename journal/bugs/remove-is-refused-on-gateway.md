+++
status = "open"
class = "false-errors"
issue = "**`remove` cannot be used in a published folder**. Use `rm -r` on the gateway's mount."
scripts = ["remove-is-refused-on-gateway"]
+++

# `remove` cannot be used in a published folder

## How it shows

A model, as a tester of 0.7.0, found it with [a worse bug](removal-on-gateway-ends-removals-for-good.md). On the gateway's mount `remove` says "Read-only file system", and the tree stays whole.

## The cause

The records are in `.removals`, which is the farm's, and only the gateway may change the tree.

## What was tried

The error now says what to do. A cure needs a list of records for each side, which has not been tried.

## The test

[`remove-is-refused-on-gateway`](../../tests/bugs/answers/remove-is-refused-on-gateway.py) is expected to fail.
