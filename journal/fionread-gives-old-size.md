# `FIONREAD` counts from an old size

**This bug is open.**

## How it shows

`FIONREAD` counts from an old size after another node has shortened the file. Use `fstat`.

## The cause

The kernel answers `FIONREAD` from its own size, and sends no request. A size can be raised from outside, but is lowered only by a reply.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

Ends are [no longer hidden from idle readers](fionread-of-idle-reader.md), which cured the other case. No cure is known for this one.

## The test

[`fionread-gives-old-size`](../tests/bugs/wrong/fionread-gives-old-size.py) is expected to fail.
