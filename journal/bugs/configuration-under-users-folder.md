+++
status = "fixed"
+++

# A user could swap the configuration, which names a command that root runs

## How it showed

A user who owned a folder above the configuration's own could put another in its place, and no command objected.

## The cause

Only the file and its own folder were checked, and that only after the file had been read.

The background is in [What an ordinary user could do](../what-an-ordinary-user-could-do.md).

## The fix

`Config::load` resolves the path first, checks the file and every folder above it, and reads through the resolved path.
The folders of the path as it was given are checked too. Others may write to a sticky folder, since they cannot replace root's names there.

## The test

[`configuration-under-users-folder`](../../tests/bugs/users/configuration-under-users-folder.py).

## The cost

A configuration under a folder that another user owns or can change is now refused, and must be moved.

## What is left

A user's link in a sticky folder can still choose between configurations that are all root's, unless `fs.protected_symlinks` is on, as it usually is.

## Attempts to break it

It was only read. A chain of links can lead through a user's folder unchecked, but only to a configuration that is root's all the way down. Access control lists are not looked at.
