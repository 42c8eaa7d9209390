+++
status = "open"
class = "users"
issue = "**Whoever can read or flood the sentry's datagrams can hasten or delay a fencing.**"
no_test_yet = "It needs a proxy for one node's UDP."
+++

# Whoever can read or flood the sentry's datagrams can hasten or delay a fencing

## How it shows

Whoever reads or floods the sentry's UDP makes locks move before the purge ends, or delays them for 40 s.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/security.md](../../docs/security.md).
It takes a hostile user, and one fault. The promises: P3, P92.

## What is left to try

Move no lock without proof, and sign the datagrams.
