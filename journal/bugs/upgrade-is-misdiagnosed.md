+++
status = "open"
class = "false-errors"
issue = "**`status` says that etcd does not answer, and `up` that it refuses connections,** if another version has written the view in etcd. Follow [the steps for an upgrade](../../docs/deployment.md#upgrading)."
scripts = ["upgrade-is-misdiagnosed"]
+++

# `up` and `status` give false reasons when another version has written the view

## How it shows

`status` says that etcd does not answer, and `up` that it refuses connections, if another version has written the view in etcd. Follow the steps for an upgrade.

An independent tester found it after [a fix](second-mount-spares-fence-agent.md) had changed the view's encoding. The nodes' logs give the true reason, and no data is at risk.

## The cause

`status` gives one verdict for a view that it cannot decode and for no answer. A master logs only the first error of a spell, and that is usually of an etcd that is still starting.

## What was tried

[The steps for an upgrade](../../docs/deployment.md#upgrading) are now written down. No code has been tried. The fix that is left to try is to pass the store's latest error on in both places.

## The test

[`upgrade-is-misdiagnosed`](../../tests/bugs/wrong/upgrade-is-misdiagnosed.py) is expected to fail.
