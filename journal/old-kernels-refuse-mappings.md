# Shared writable mappings are refused

**This bug is open.**

## How it shows

Shared writable mappings are refused before Linux 6.6. Use Linux 6.18 or newer.

## The cause

A handle that can write bypasses the page cache, and older kernels cannot map such a handle shared.

The background is in [A lock for each page](a-lock-for-each-page.md).

## What was tried

No cure is known.

## The test

No test on one machine can show it. It needs a kernel before Linux 6.6.
