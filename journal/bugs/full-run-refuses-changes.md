+++
status = "open"
class = "false-errors"
issue = "**With `/run` full, a change gives `EIO` or `SIGBUS` once about 256 files are unsynced, and a lock gives `ENOLCK` past 1,024.** Keep room there."
scripts = ["full-run-refuses-changes"]
+++

# A full `/run` fails changes and locks

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [reporting losses with `/run` full](full-run-hides-loss.md). The volume has room, so a local disk would succeed (P19).

## The cause

What cannot be listed for the next daemon is refused.

## What is left to try

A change could wait for a commit, which frees the list's entries.

## The test

[`full-run-refuses-changes`](../../tests/bugs/answers/full-run-refuses-changes.py) had 343 of 600 stores refused. It tries no lock.
