+++
status = "open"
class = "hangs"
issue = "**After `umount -l`, or once etcd has lost its data, sound machines can be switched off.**"
no_test_yet = "It needs a mock agent and a new era."
+++

# After `umount -l`, or once etcd has lost its data, sound machines can be switched off

## How it shows

After `umount -l`, or once etcd has lost its data, a new era powers sound machines off.

An independent reader of the journal and the documents found that it had no entry. It is told in [`late-boot-loses-power`](late-boot-loses-power.md); [docs/san.md](../../docs/san.md).
It takes several faults. The promises: P71, P87.

## What is left to try

Clear the mark on a clean leave. Allow the time to boot.
