+++
status = "fixed"
+++

# A rename that a gateway has answered is undone if the gateway fails

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

A workstation saves a draft through the gateway of docs/gateways.md, syncs it, and renames it over the scene. The gateway's daemon is then paused until it is fenced. The scene is the old one again, and the workstation is told nothing.
Right: in NFS a change of names is durable once it is answered. So Linux's client sends nothing for the `fsync` of a folder, and returns 0. This breaks the second promise for workstations, and the manual does not warn of it.
With CONTROL=1 a program on the gateway syncs the folder first.

## The cause

Ganesha does not sync after a change of names or attributes, and the mount has no setting like `dirsync` that would make up for it (`Session::dispatch` in crates/mount/src/session.rs answers before any commit).

## The fix

[Each change that an NFS server makes is committed before its reply](../an-nfs-servers-changes.md).

## The cost

Each NFS write, and each change of names or attributes, waits for a commit.

## The test

[`nfs-rename-is-undone`](../../tests/bugs/lost/nfs-rename-is-undone.py) showed it on release 0.5.0, and passes now.
