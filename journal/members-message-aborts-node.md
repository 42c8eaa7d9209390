# A node aborts

**This bug is open.**

## How it shows

A node aborts if another member sends a well-formed message that breaks the protocol. Run one version everywhere.

## The cause

Such a message trips an assertion. Hosts' answers are not fuzzed.

The background is in [Errors that outlasted their cause](errors-that-outlasted-their-cause.md).

## What was tried

Nothing has been tried. The node could end its incarnation and join again.

## The test

None has been written yet. It needs a false member with a certificate.
