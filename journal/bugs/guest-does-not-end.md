+++
status = "open"
class = "hangs"
issue = "**A machine on Linux 6.1 once hung after its mounts were forced off.**"
no_test_yet = "It has no known trigger."
+++

# A machine on Linux 6.1 once hung after its mounts were forced off

## How it shows

A guest on 6.1 hung after its mounts were forced off.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/testers.md](../testers.md).
It takes several faults. The promises: P51.

## The cause

It has not been traced.
