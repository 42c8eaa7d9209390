+++
status = "fixed"
+++

# Other users can read three files in the folder of `up`

## How it shows

Other users can read `formatted`, `tls/ca-cert.pem` and `tls/client-cert.pem`, though P148 says that they can reach nothing but the mounts. Under a umask of 0 they can write to the first.
An independent tester of [the promises](../promise-checks.md#at-44210d2) found it. None of the files holds a secret.

## The cause

By reading of their modes, those files are made with the usual rights, and their folders can be passed through.

## The fix

`up` makes the marker and the folder of certificates private.

## The cost

A folder that an earlier release made keeps its modes.

## The test

[`up-leaves-readable-files`](../../tests/bugs/users/up-leaves-readable-files.py) showed it on release 0.5.0, and passes now.
