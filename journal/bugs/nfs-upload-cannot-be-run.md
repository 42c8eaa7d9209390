+++
status = "open"
class = "false-errors"
issue = "**A script that was saved by NFS gives `ETXTBSY` on the farm**, while Ganesha keeps it open."
scripts = ["nfs-upload-cannot-be-run"]
+++

# A script that was saved by NFS gives `ETXTBSY` on the farm

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

An NFSv3 workstation saves a script through the gateway of docs/gateways.md, syncs it and closes it. No node can run it: `execve` gives ETXTBSY for minutes at least. There is no fault.
Right: once its writer has closed a file, it can be run (P34, P163). With VERSION=4 it is the same for libnfs, though not for Linux's client. With CONTROL=1 a program on the gateway saves it instead.

## The cause

By reading: with the manual's settings, Ganesha keeps a descriptor for writing after its client has gone. `claim_for` in crates/mount/src/handles/programs.rs turns that into a claim against the whole farm.

## What was tried

Nothing yet.

## The test

[`nfs-upload-cannot-be-run`](../../tests/bugs/answers/nfs-upload-cannot-be-run.py) is expected to fail.
