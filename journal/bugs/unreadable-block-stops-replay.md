+++
status = "open"
class = "hangs"
issue = "**A block that the disk cannot read blocks a dead node's recovery** if its journal changes that block, and calls that need its locks give `EIO`. Unmount everywhere, copy the disk with a tool that skips bad sectors, and repair the copy."
scripts = ["unreadable-block-stops-replay"]
+++

# A block that the disk cannot read stops a replay

## How it shows

A dead node's journal has a change to a block that the disk cannot read. Its recovery is tried for ever, and the log says `recovery failed`. Its locks do not move. Nothing is lost.

By reading, an unreadable superblock, notice or lease also gives an error where a damaged one would not, and while the disk's first sector is bad, no other is taken for bad.

## The cause

A record gives only the bytes that differ, so the replay must read the rest.

## What was tried

Nothing. The replay could leave that block damaged and go on, but that discards a confirmed change for a read that may work a minute later. [The tools refuse for the same reason](unreadable-block-stops-repair.md).

Two ways of going on were thought through, and neither keeps that change. If the sector is skipped and later reads again, it is a sound but old copy, which is believed. If it is overwritten as damaged, what the disk might still have given is destroyed.
A cure must keep the change somewhere until the sector can be read, and keep only that block's lock meanwhile. That needs a place in the format.

## The test

[`unreadable-block-stops-replay`](../../tests/bugs/stuck/unreadable-block-stops-replay.py) is expected to fail.
