+++
topic = "running"
+++

# What an ordinary user could do

The aim: a user of a node gets what file permissions allow, and no way to the disk, etcd or the operator's
commands. TLS already kept the network out, and the key had mode 600. That was not enough.

| Hole | How it was found | Now |
|---|---|---|
| The store's files had mode 644 | As `nobody`, `grep` found the contents of a file of mode 600 in `store/stripes-016` (at e73631c) | The roles run with umask 077 |
| `up` would use a folder that a user had made ready in `/var/tmp`, with a fence agent of their choice for root to run | By reading | A configuration or folder that another user can change is refused |
| A user could `flock` `run/lock` or the store's folder, and keep the cluster from starting | By reading | Both are shut |
| `fallocate` by a user left a file's set-user-id bit | The new test, which expected 777 and got 6777 | It is cleared |
| The configuration was readable by all, and came to hold the fence agent's options, such as a password | By reading, after that was added | Mode 600 |

The `fallocate` hole is FUSE's: having promised the kernel to clear those bits ourselves, we are told when to
for a write and a truncate, but not for this. The node now clears them for any caller but root. It gave no
privilege on the volume, which is `nosuid`, but a copy with `cp -a` would have.

The test does not list the files that must be secret. It has the user `find` all that they can read or write
in the cluster's folder, and compares that with a short list, so a new kind of file fails it until someone
has thought about it.

## Certificates

Before, `init` threw the authority's key away, and every machine shared one certificate. Now it keeps the
key, and `certify` issues one for each machine. I considered certificates with roles, so that a node could
not fence or format. That would be for show: any node can write any block. Expiry was left out because a farm
that stops on a date is a likelier loss than a stolen key, and [security.md](../docs/security.md) says how to
replace the authority.

A wrong certificate used to show only as a failed handshake. Each process now checks its own against its
authority as it starts, and names the file that is at fault.

## Mistakes

`bad_input.rs` is a table of well over a hundred mistakes, each of which must get one line with advice. None panicked on
its first run, but three were not refused at all:

- `up --size 16383P` waited 90 s for a store that was busy making two million files.
- `up --node-memory 16383P` started a cluster.
- `format` with another cluster's certificates took the store's refusal to mean that no store was running,
  started its own on an empty folder, and reported success. I had added that shortcut minutes before. It now
  applies only if the store's own port is free.

By hand I found a fourth: `GLOCKWORKS_LOG=verbose` named a module that does not exist, and so turned the whole
log off.
