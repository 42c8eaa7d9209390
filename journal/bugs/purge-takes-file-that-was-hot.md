+++
status = "fixed"
+++

# The purge deleted a file that had once been hot, and had just been read

## How it showed

A model that was fixing the purge found it. Reading found it, and the script then showed it on 0.7.0.

## The cause

No open of a hot file was recorded, since its other times were taken to show its use. But a file cools only after 64 calls, so an old log can stay hot for good.

## The fix

If the host says that both the time of access and the ctime are a day old, the recorder ends the deferral, and records the open as usual.

## The cost

Nothing for a file that has changed within a day.

## The test

`purge-takes-file-that-was-hot`.

A second model read the fix and ran its script, and found nothing. It made no attack of its own.
