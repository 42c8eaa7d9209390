# A poor link slows the farm, and nobody is fenced

**This bug is open.**

## How it shows

A poor link slows the farm, and nobody is fenced, if it is a SAN's, is under 70 ms late, drops only packets over 16 KiB, slows only the data connection, or makes the disk take 1 to 1.5 s. Watch `glockworks top`, and fence or drain by hand.

## The cause

Links are graded by what TCP sees, against fixed limits.

The background is in [A link's health is its progress](health-is-progress.md).

## What was tried

Nothing has been tried.

## The test

[`poor-link-is-not-graded`](../tests/bugs/stuck/poor-link-is-not-graded.py) is expected to fail.
