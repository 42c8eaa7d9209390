+++
status = "fixed"
+++

# A save by SMB overwrites a name that differs in case

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). It breaks P2 and P19.

## The cause

Samba ignores case by default, for Linux's client too.

## The fix

The manual has `case sensitive = yes`, and the changelog has that as a step of the upgrade. It works for Linux 6.12's own client too. Windows and macOS were not tried with it.

## The cost

[A name in another case is not found](smb-other-case-is-refused.md).

## The test

[`smb-save-overwrites-other-case`](../../tests/bugs/lost/smb-save-overwrites-other-case.py) showed it with the earlier settings, and passes now.
