+++
status = "open"
class = "users"
issue = "**A server's key cannot be revoked without stopping the farm.**"
no_test_yet = "It needs a second server's certificate, and `revoke`."
+++

# A server's key cannot be revoked without stopping the farm

## How it shows

A lost server's key works until the farm stops for a new authority.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/security.md](../../docs/security.md).
It takes a hostile user. The promises: P99 allows it.

## What is left to try

Revoke those too.
