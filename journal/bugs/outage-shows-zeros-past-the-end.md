+++
status = "fixed"
+++

# The end of an outage showed zeros past the end of a log

## How it showed

A model found it, as a tester of 0.7.0. On a machine with a watchdog, 4 of 11 outages ended with `sendfile` giving zeros from a log's end to the end of that page.

## The cause

The supervisor stops covering before the daemon has read which ends it has hidden. A fill from before the outage could end in between, and hand out a short last page under the hidden size.

## The fix

A fill that ends while the daemon is catching up joins the calls that the supervisor has held, and starts over with them. It was already so for one that ended during the cover. It adds nothing to a task's events.

A second model read the change and ran its script, but made no new attack on it.

## The test

[`outage-shows-zeros-past-the-end`](../../tests/bugs/wrong/outage-shows-zeros-past-the-end.py).
