+++
status = "fixed"
+++

# One name in `cluster.toml` that does not resolve stops every command and mount

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

If the name of one dead master no longer resolves, no node can mount, no other master or store can start, and `status`, `locks` and `fence` all fail.

`cluster.toml` names machines, as deployment.md allows. One of three masters dies, and its record goes, as with dynamic DNS or a machine that was taken out of service.
The name service works, and the cluster runs on. But a node whose daemon ends cannot be started again, and `status` exits with 1, "not running".
Right: "Any one master is enough to carry on" (P143). `status` goes on without whoever is silent, and exits with 3 (P121, P122). A node can mount at any time (P116).

## The cause

`Address::from_str` (crates/cli/src/address.rs) looks every name up while `Config::load` parses the file, and any one failure refuses the whole file.
With CONTROL=1 the master dies, and its name stays.

## The fix

A master or a member of etcd whose name is unknown keeps its index, with an address that the kernel refuses at once, and the process says so. At least half of each list must be known. Any quorum of etcd then has a known member, and masters are found through the view, so nothing is looked up again.

## The cost

A new member of etcd still needs every name. A machine with only a node's certificate reads the view through the masters that it knew at its start. `status` shows the stand-in address.

## The test

[`one-unknown-name-stops-every-command`](../../tests/bugs/stuck/one-unknown-name-stops-every-command.py) showed it on release 0.5.0, and passes now.
