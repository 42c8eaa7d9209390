+++
status = "open"
class = "hangs"
issue = "**One name in `cluster.toml` that does not resolve stops every command and mount**. Use addresses."
scripts = ["one-unknown-name-stops-every-command"]
+++

# One name in `cluster.toml` that does not resolve stops every command and mount

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

If the name of one dead master no longer resolves, no node can mount, no other master or store can start, and `status`, `locks` and `fence` all fail.

`cluster.toml` names machines, as deployment.md allows. One of three masters dies, and its record goes, as with dynamic DNS or a machine that was taken out of service.
The name service works, and the cluster runs on. But a node whose daemon ends cannot be started again, and `status` exits with 1, "not running".
Right: "Any one master is enough to carry on" (P143). `status` goes on without whoever is silent, and exits with 3 (P121, P122). A node can mount at any time (P116).

## The cause

By reading: `Address::from_str` (crates/cli/src/address.rs) looks every name up while `Config::load` parses the file, and any one failure refuses the whole file.
With CONTROL=1 the master dies, and its name stays.

## What was tried

Nothing yet.

## The test

[`one-unknown-name-stops-every-command`](../../tests/bugs/stuck/one-unknown-name-stops-every-command.py) is expected to fail.
