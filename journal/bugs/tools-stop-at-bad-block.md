+++
status = "fixed"
+++

# `fsck` and `grow` stop at a block that cannot be read

## How it shows

`fsck`, its repair and `grow` ended with the disk's error, and only a copy of the whole disk could be mended.

An independent reader of the journal and the documents found that it had no entry. It is told in [`unreadable-block-stops-repair`](unreadable-block-stops-repair.md).
It takes one fault. The promises: P117, P118.

## The cause

A sector that cannot be read now may be read later, so no tool took it for damage.

## The fix

`fsck` writes nothing, so it now takes such a sector for damaged, counts it, and checks the rest.

A repair would destroy what the disk may still give, and nothing can prove that it never will. So it still refuses by itself, and names `--give-up-unreadable`. With that it lists the loss, writes over those sectors, and mends what they held.
`grow` still refuses at a sector of the map that it cannot read, since that may list live groups, and gives the same advice.

It costs nothing on a sound disk. Over 64 KiB of bad sectors in one read are still taken for a failure of the whole disk.

## The test

[`tools-stop-at-bad-block`](../../tests/bugs/wrong/tools-stop-at-bad-block.py). It does not run `grow` afterwards.
