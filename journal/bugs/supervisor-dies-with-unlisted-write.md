+++
status = "fixed"
+++

# A write that a frozen daemon had just read was lost with its supervisor

## How it showed

A daemon froze just as it had read a page's writeback. Its supervisor answered that in its place, and then died. The daemon woke unfenced and wrote everything else back, but that store was lost. No sync had confirmed it.

## The cause

The supervisor [kept a blank for the pages](frozen-daemon-keeps-page.md), and the daemon sent them to the supervisor to be filled in. A dead one filled in nothing.

## The fix

The supervisor keeps only the request's header, to mark its turn among [the kept writes](supervisor-dies-with-kept-stores.md), and does so before it answers. The daemon holds on to the writes that it passes on, and takes its own copy when it comes to such a mark.

## The test

[`supervisor-dies-with-unlisted-write`](../../tests/bugs/lost/supervisor-dies-with-unlisted-write.py), which loses the store without the fix. `frozen-daemon-keeps-page` covers a supervisor that lives.

## The cost

By reading: if the daemon's latest request was a writeback, each step of a purge makes four more system calls, on a file in memory.
