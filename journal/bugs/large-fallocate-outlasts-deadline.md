+++
status = "open"
class = "hangs"
issue = "**A `fallocate` of terabytes can take over 30 s, and its node's writes to that file wait as long.** Allocate in pieces."
scripts = ["large-fallocate-outlasts-deadline"]
+++

# A large `fallocate` outlasts 30 s, and holds up its node's writes to the file

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [letting that call succeed](large-fallocate-gives-eio.md), whose 8 TiB took 45 s. P13 promises 30 s for every call, and its new note does not excuse that.

## The cause

Each 256 MiB renews the deadline, and the kernel keeps the file's lock throughout.

## What is left to try

Allocate faster. No rate is enough for every size and disk.

## The test

[`large-fallocate-outlasts-deadline`](../../tests/bugs/hangs/large-fallocate-outlasts-deadline.py) has a write wait for over 30 s, with the disk 20 ms away.
