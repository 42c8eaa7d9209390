# Mappings show old data for good

**This bug is open.**

## How it shows

Mappings show old data for good if root aborts a mount's connection by hand, or a purge outlasts the 60 s of `umount -f` or the 10 s of `down`. Kill the volume's programs first.

## The cause

After an abort the kernel takes no more notifications, and it drops no pages by itself.

The background is in [The connection was aborted before the kernel's cache was empty](lone-daemon-stale-mapping.md).

## What was tried

Our own commands now empty the cache before they abort, but they must end. Nothing can stop root from aborting at once.

## The test

[`aborted-connection-stale-mapping`](../tests/bugs/lost/aborted-connection-stale-mapping.py) is expected to fail.
