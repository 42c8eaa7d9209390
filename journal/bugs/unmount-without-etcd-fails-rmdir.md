+++
status = "open"
class = "hangs"
issue = "**After an unmount while etcd is away, `rmdir` and `chown` give `EIO` on other nodes**."
scripts = ["unmount-without-etcd-fails-rmdir"]
+++

# After an unmount while etcd is away, `rmdir` and `chown` give `EIO` on other nodes

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

While etcd has no quorum, one node unmounts cleanly. From then on, `chown` and `rmdir` on the other nodes wait 25 s and give `EIO`,
until etcd is back. The node that left need never have seen the file or the directory.
Right: without etcd's quorum, calls and unmounts go on (P84), and nobody waits for a node that has unmounted (P112).

## The cause

By reading: only a write to etcd takes a member out of the view (`Hearing::take_reports`, crates/cluster/src/master/judge.rs), so the one that has
left is still live there. crates/fs/src/peers/owners.rs and directories.rs call every live member, and try again for ever on `CallError::Broken`.

## What was tried

Nothing yet.

## The test

[`unmount-without-etcd-fails-rmdir`](../../tests/bugs/stuck/unmount-without-etcd-fails-rmdir.py) is expected to fail.
