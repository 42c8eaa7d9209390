+++
status = "open"
class = "false-errors"
issue = "**`msync` gives `EIO` though nothing is lost** if a program that uses AIO, or has a ring or an `ioctl` at work, stores to more of a mapping than the daemon can retain, or one direct read fills that much. While any other program of the machine has a pinned page, rewriting a small mapping counts each time. Give the node more memory, or read in smaller pieces."
races = ["suspect-flood-fails-sync"]
+++

# `msync` gives `EIO` though nothing is lost

## How it shows

`msync` gives `EIO` though nothing is lost if a program that uses AIO, or has a ring or an `ioctl` at work, stores to more of a mapping than the daemon can retain, or one direct read fills that much. Give the node more memory, or read in smaller pieces.

## The cause

Nothing shows where a read by AIO goes, so each page that its program maps may be pinned. When such pages exceed a sixteenth of the memory budget, they are given up, and a loss is reported.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

To let the pages go without an error would lose stores in silence, so a cure must learn which are pinned.
[Evicting them](unseen-pin-loses-store.md#what-was-tried) was tried on a small FUSE server. It picked out the one pinned page of 256, and none once a second process had them mapped.

On a real mount it then picked out nothing, since the program has all of its pages mapped. So the error stays: the only other choice is a silent loss.

## The test

`suspect-flood-fails-sync` has the case with AIO.

`ring-read-overwrites-mapped-file` met this bug when it rewrote one mapping of 4 MiB ten times beside a stranger's pin, and now spreads those turns over five files. So no test demands that all ten syncs of one file succeed. A fix should put that back.
