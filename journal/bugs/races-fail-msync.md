+++
status = "open"
class = "false-errors"
issue = "**`msync`, and another node's `fsync`, can give `EIO` after a punch or a zeroing beside its node's stores to a mapping,** with no fault and no debugger. Do not punch pages that are in use."
no_test_yet = "Only `audit races` shows it, from the seeds in the journal file."
+++

# `msync` gives `EIO` in races with no fault

## How it shows

Four of 6,489 races gave `EIO` from `msync` at f5e8b610, and four of 4,424 at ed48f36f. [The soak runs](../soak-runs.md) tell of both.
An independent reader of the journal and the documents found that it had no entry, and an independent tester found that the later four repeat.
It takes rare calls. The promises: P25, P37.

Each of those has a punch or a zeroing, and stores to its page on the same node. The node logs `a punch has wiped stores that raced with it`.

    scripts/isolated target/release/audit races --seed SEED --repeat --races 100

| Seed | Beside the stores | Failed at 64a21240 | At ed48f36f |
|---|---|---|---|
| 4061240567 | A punch, and another node's append and `fsync` | 227 of 300 | 248 of 300 |
| 4061241797 | A zeroing | 49 of 100 | 74 of 100 |
| 4061242495 | A zeroing of a hot file | 88 of 100 | 92 of 100 |
| 4061244033 | A punch of a hot file, and another node's store | 3 of 100 | 8 of 100 |

The machine was overloaded. With the first seed and `--lanes 1`, release 0.5.0 failed 12 of 40, all in `msync`. At ed48f36f 19 failed, and in 18 the other node's `fsync` did too.

## The cause

It has not been traced. [Detaining the mappers](../detaining-a-late-fault.md) should have prevented this, and the rates are far above those of [the known false alarm](punch-raises-false-alarm.md). Whether a store is really wiped is not known.

## What was tried

A script with one storer, one puncher and an appender on another node did not show it. All but 100 of its 1,519 punches were [refused](punch-beside-faults-gives-ebusy.md).
