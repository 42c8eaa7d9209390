+++
status = "open"
class = "lost-data"
issue = "**Saving `take` by SMB overwrites the farm's `Take`.** Put `case sensitive = yes` in the share, unless Windows programs depend on the opposite."
scripts = ["smb-save-overwrites-other-case"]
+++

# A save by SMB overwrites a name that differs in case

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). It breaks P2 and P19.

## The cause

Samba ignores case by default, for Linux's client too.

## What was tried

`case sensitive = yes` **cures it**, for Linux 6.12's own client too. Windows and macOS were not tried with it.

## The test

[`smb-save-overwrites-other-case`](../../tests/bugs/lost/smb-save-overwrites-other-case.py) is expected to fail, and passes with `CONTROL=1`.
