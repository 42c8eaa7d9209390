+++
status = "open"
class = "wrong-data"
issue = "**`scrub` can exit with 0 though a cache has answered for a spoiled block**: Ceph's, an array's, or the block store's while the store or a hot file's host is of 0.7.0. Keep the storage's own scrubs on, and scrub again after an upgrade."
no_test_yet = "It needs an OSD's medium spoiled under its cache, an array, or a program of 0.7.0. `scrub-misses-rot-behind-stores-cache` shows it on a farm of 0.7.0."
+++

# `scrub` believes caches that it cannot go past

A model found it by reading, as a tester of [the fix for the block store's cache](scrub-misses-rot-behind-stores-cache.md). It has not been shown on Ceph or an array.

## The cause

Only the block store, from 0.8.0, acts on `OnRot::Seek`. Other disks take it for an ordinary read. A hot file is scrubbed by its host, and one of 0.7.0 does not set the flag.

## Options

None has been tried. A SCSI or NVMe read can force unit access, but only by a pass-through command. Ceph has a deep scrub of its own.
