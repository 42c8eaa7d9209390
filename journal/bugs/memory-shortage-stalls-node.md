+++
status = "open"
class = "hangs"
issue = "**Without `CAP_SYS_RESOURCE`, a node can stall when memory is short.**"
no_test_yet = "It needs a node without that capability in a small cgroup."
+++

# Without `CAP_SYS_RESOURCE`, a node can stall when memory is short

## How it shows

Without `CAP_SYS_RESOURCE` the node mounts, and can stall under memory pressure.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/deployment.md](../../docs/deployment.md).
It takes plain use. The promises: P9.

## What is left to try

Refuse to mount.
