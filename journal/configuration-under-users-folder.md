# A user can swap the configuration, which names a command that root runs

**This bug is open.**

## How it shows

A user can swap the configuration, which names a command that root runs, if that user owns a folder above the configuration's own. Keep it in `/etc/glockworks`.

## The cause

Only the file and its own folder are checked.

The background is in [What an ordinary user could do](what-an-ordinary-user-could-do.md).

## What was tried

Nothing has been tried. Every folder above it could be checked.

## The test

[`configuration-under-users-folder`](../tests/bugs/users/configuration-under-users-folder.py) is expected to fail.
