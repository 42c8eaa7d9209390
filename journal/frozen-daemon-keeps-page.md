# `sendfile` shows an old page for up to 25 s

**This bug is open.**

## How it shows

`sendfile` shows an old page for up to 25 s if the daemon freezes just as it has read that page's writeback. Use `read`.

## The cause

The supervisor cannot drop a page whose write is unanswered, and does not know of one that the daemon has read but not yet listed.

The background is in [The supervisor](the-supervisor.md).

## What was tried

Nothing has been built. The kernel could be made to send the daemon's requests again as soon as the purge is stuck. But a call that is sent again must fail, since it may have been carried out,
and a pause of under 4 s is to give no errors. Instead, the daemon could read each request's header straight into the memory that it shares with the supervisor, so that reading a request lists it.
The supervisor must then keep such a write, in its order, if the daemon passes it on after all, and must not act on a header that is half written.

## The test

[`frozen-daemon-keeps-page`](../tests/bugs/lost/frozen-daemon-keeps-page.py) is expected to fail.
