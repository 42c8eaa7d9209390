+++
status = "fixed"
+++

# `up` and `status` gave false reasons when another version had written the view

## How it showed

`status` said that etcd did not answer, and `up` that it refused connections, if another version had written the view in etcd.

An independent tester found it after [a fix](second-mount-spares-fence-agent.md) had changed the view's encoding. The nodes' logs gave the true reason, and no data was at risk.

## The cause

A view that could not be decoded and an etcd that did not answer were one kind of error, with a string in it. `status` gave one verdict for both. A master logged only the first error of a
spell, and that is usually of an etcd that is still starting.

## The fix

`StoreError` now tells three cases apart: no answer, an earlier version's view, and anything else. `status`, `locks`, `top` and `up` pass the last two on, with what to do, and a master logs each
new kind of error. An earlier view no longer has to be removed by hand: see [the upgrade](../upgrading-volumes.md#the-view-in-etcd).

## The test

[`upgrade-is-misdiagnosed`](../../tests/bugs/wrong/upgrade-is-misdiagnosed.py) is unchanged, and no longer shows the bug. `crates/cli/tests/real/upgrades.rs` meets the views that earlier releases really wrote.
