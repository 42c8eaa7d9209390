+++
status = "fixed"
+++

# `sendfile` showed an old page if the daemon froze just as it had read its writeback

## How it showed

The daemon was stopped as its `read` of the device returned a page's writeback, and was fenced. For up to 25 s, `sendfile` gave that page, after another node's fsynced write.

## The cause

A page cannot be dropped while its write is unanswered, and the supervisor knew only of the writes that the daemon had listed.

## The fix

The daemon reads the first 80 bytes of each request straight into the memory that it shares with the supervisor (`kernel/doorstep.rs`), so the kernel itself lists it.
The supervisor acknowledges a writeback that it finds there, and keeps a place for it among the writes that it holds. A daemon that wakes unfenced either stores those pages at once, or [when that place's turn comes](supervisor-dies-with-unlisted-write.md).

Having the kernel send the daemon's requests again would also have freed the page. But such calls must fail, and a short pause is to give no errors.

## The test

`frozen-daemon-keeps-page` in `tests/bugs/lost`. It also wakes a daemon once the page has gone, and checks that the store is kept.

## The cost

By reading: each request is read with `readv`, and 80 bytes are copied once more.

## Attempts to break it

The order of the kept writes was read again after they moved to shared memory, and no fault was found. A write takes its place as it is acknowledged, and the kernel can send no later write of that page before then.
A write that the daemon starts itself is listed before the next read clears the header.
