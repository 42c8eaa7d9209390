+++
status = "open"
class = "hangs"
issue = "**Calls have taken up to 35 s while some node could not be fenced.**"
no_test_yet = "It has no known trigger."
+++

# Calls have taken up to 35 s while some node could not be fenced

## How it shows

Steps of 30.9, 34.6 and 34.8 s while some node could not be fenced. Nobody checked that it held their locks.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/promise-checks.md](../promise-checks.md).
It takes several faults. The promises: P4, P13.

## The cause

It has not been traced.
