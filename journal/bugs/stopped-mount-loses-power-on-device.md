+++
status = "open"
class = "hangs"
issue = "**Where only an agent fences the disk, a machine is switched off if its mount is stopped while it waits to begin.** Let the mount finish first."
scripts = ["stopped-mount-loses-power-on-device"]
+++

# Where only an agent fences the disk, a mount that is stopped as it begins costs the power

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for other disks](stopped-mount-loses-power.md) has left, and breaks P73.

## The cause

There the agent is what stops a member's writes, so the proof that it has served nothing does not spare it.

## What is left to try

The cure for [a clean unmount](unmounted-machine-loses-power.md) should serve both.

## The test

[`stopped-mount-loses-power-on-device`](../../tests/bugs/hangs/stopped-mount-loses-power-on-device.py) shows it on a loop device.
