+++
status = "fixed"
+++

# By NFS, any user of a workstation can be anybody

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

A user without root runs a client such as `nfs-cat` with another artist's number, and reads and writes that artist's private files. It takes no fault.

## The cause

A request names its own user. A server can believe that only from the workstation's root, whom it knows by a port under 1024. Ganesha takes any port unless it is told otherwise.

## The fix

The export has `PrivilegedPort = true`. No option turns that off, since modes would then mean nothing.

## The cost

A client that sends from a higher port is refused: one with `noresvport`, macOS without `resvport`, or one behind a router that rewrites ports. The tests' own clients now send from a low port. With Linux 6.12 as the workstation, the cases of [`by-linux.py`](../../tests/bugs/by-linux.py) end as before: 48 are right or refused, and 4 are as on ext4 (one run).

## The test

[`any-workstation-user-is-anybody-by-nfs`](../../tests/bugs/users/any-workstation-user-is-anybody-by-nfs.py) shows it on release 0.7.0, and passes now.

A second model read the fix and ran its script, and found nothing. It made no attack of its own.
