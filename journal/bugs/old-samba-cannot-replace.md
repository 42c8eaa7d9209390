+++
status = "fixed"
+++

# Samba 4.17 could not rename over a file

## How it shows

[A fix for renames by SMB](smb-rename-replaces-new-file.md) caused it, and it was found by running that fix's scripts with the older Samba. Every rename over a file was refused. No release had it.

## The cause

The node let Samba replace only a file of which it has a descriptor. Version 4.22 keeps one, and 4.17 does not.

## The fix

The rule holds only for a process that is named `smbd[ADDRESS]`, as 4.22's are and 4.17's are not. So 4.17 [keeps the first bug](old-samba-replaces-new-file.md). The versions between them were not tried.

## The cost

Samba 4.17 goes without the first fix.

## Since release 0.7.0

That guard is deleted, and `gateway` refuses that version.

## The test

[`gateway-starts-unsafely`](../../tests/bugs/users/gateway-starts-unsafely.py) checks the refusal. This bug's own script is deleted, since it needed that version.
