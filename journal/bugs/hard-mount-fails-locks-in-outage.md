+++
status = "open"
class = "false-errors"
issue = "**A hard mount's locks give `ENOLCK` if a master starts during an outage of the disk**."
scripts = ["hard-mount-fails-locks-in-outage"]
+++

# A hard mount's locks give `ENOLCK` if a master starts during an outage of the disk

## How it shows

A model, as a tester of 0.7.0, found it.

Hard mounts wait for a store that is down. A master that had been stopped earlier is started meanwhile, and takes its share of the locks. Every master now answers.
A `flock` or an `fcntl` lock on a free file in that share gives `ENOLCK` after 25 s. A `drain` during the outage does the same.
Right: on a hard mount no call fails while the disk is away, unless a master or a node does not answer (P377).
It takes an outage of the disk, and a move of shards during it. With CONTROL=1 the master stays down.

## The cause

A shard's rebuild waits for the elder to anchor it on the disk. Waits for glocks get the node's reprieve meanwhile, but `Records::start` in crates/lock/src/client/records.rs
gives each request a fixed 25 s. The claims of `open` and `exec` are such requests too, and fail with `EIO`.

## What was tried

Nothing yet.

## The test

[`hard-mount-fails-locks-in-outage`](../../tests/bugs/answers/hard-mount-fails-locks-in-outage.py) is expected to fail.
