+++
status = "open"
class = "false-errors"
issue = "**By SMB, a symbolic link with an absolute target is neither listed nor followed.** Make links with `ln -sr`."
scripts = ["smb-hides-the-farms-absolute-links"]
+++

# SMB hides the farm's absolute links

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

In the share `farm`, a link that names its target by the nodes' full path is neither listed nor followed.

## The cause

Samba follows links itself, and only within the share. The gateway shows it the volume under `--state`, so the target lies outside.

## What is left to try

Show the server its mount at the nodes' path. The gateway does not know that path, which is in each node's fstab, so this needs a new option. It was not built.

## The test

[`smb-hides-the-farms-absolute-links`](../../tests/bugs/answers/smb-hides-the-farms-absolute-links.py) is expected to fail.
