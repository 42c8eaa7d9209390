+++
status = "open"
class = "hangs"
issue = "**A master that was 80 ms late was once not replaced.**"
no_test_yet = "It has no known trigger."
+++

# A master that was 80 ms late was once not replaced

## How it shows

A master that was 80 ms late was not replaced in 27 s (seed 2302862438).

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/soak-runs.md](../soak-runs.md).
It takes one fault. The promises: P76, P79.

## The cause

It has not been traced.
