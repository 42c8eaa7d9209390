# A SAN device that has gone back is believed

**This bug is open.**

## How it shows

A SAN device that has gone back is believed until the next renewal if it made no pause, or for good if it has every node's last renewal. Replicate synchronously.

## The cause

A node checks the device only by reading its last renewal back. Requests that were waiting are answered by the old copy.

The background is in [A device went back under running nodes, and nobody noticed](san-reverts-under-nodes.md).

## What was tried

That check ended the case of a failover with a pause. Only a check with every request could end the rest.

## The test

[`device-goes-back-unnoticed`](../tests/bugs/lost/device-goes-back-unnoticed.py) is expected to fail, though it may pass by chance. It puts the device back within one renewal, and another node reads old data.
