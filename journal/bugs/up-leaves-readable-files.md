+++
status = "open"
class = "users"
issue = "**Other users can read three files in the folder of `glockworks up`**, none of them secret, and can write one if it was made under a umask of 0. Use a stricter umask."
scripts = ["up-leaves-readable-files"]
+++

# Other users can read three files in the folder of `up`

## How it shows

Other users can read `formatted`, `tls/ca-cert.pem` and `tls/client-cert.pem`, though P148 says that they can reach nothing but the mounts. Under a umask of 0 they can write to the first.
An independent tester of [the promises](../promise-checks.md#at-44210d2) found it. None of the files holds a secret.

## The cause

By reading of their modes, those files are made with the usual rights, and their folders can be passed through.

## What was tried

Nothing. The fix that is left to try is to make them private, and to give clients that need the certificates copies of their own.

## The test

[`up-leaves-readable-files`](../../tests/bugs/users/up-leaves-readable-files.py) is expected to fail.
