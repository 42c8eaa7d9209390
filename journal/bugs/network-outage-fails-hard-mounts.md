+++
status = "open"
class = "false-errors"
issue = "**Calls on hard mounts can give `EIO` as the network returns after 25 s**."
races = ["network-outage-fails-hard-mounts"]
+++

# Calls on hard mounts can give `EIO` as the network returns after 25 s

## How it shows

A model, as a tester of 0.7.0, found it.

The whole network drops everything for 29 s, as when the farm's switch restarts. Every mount is hard, and nobody is fenced. Calls wait through all of that, and many give `EIO` just as the network returns.
Right: on a hard mount calls wait, with no limit, while the node is cut off (P442), and once the disk is back each has its 25 s afresh (P377).
It takes one fault. With CONTROL=1 the outage lasts 15 s.

## The cause

`Deadlines::start_afresh` renews the calls, but not the masters' silence. If the disk answers a moment before a master does, `Outages::observe` in
crates/mount/src/admission/outages.rs sees one that has been silent for over 25 s, and calls are failed at once. `give_up_unheard_records` and the fixed 25 s of a record lock's request fail others.

## What was tried

Nothing yet.

## The test

[`network-outage-fails-hard-mounts`](../../tests/bugs/answers/network-outage-fails-hard-mounts.py) is expected to fail, though one whole run missed it.
