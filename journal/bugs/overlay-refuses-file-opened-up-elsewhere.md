+++
status = "open"
class = "false-errors"
issue = "**An overlay gives `EACCES` for an open file that another node has given to the reader's group**."
scripts = ["overlay-refuses-file-opened-up-elsewhere"]
+++

# An overlay gives `EACCES` for an open file that another node has given to the reader's group

## How it shows

A model, as a tester of 0.7.0, found it.

A rootless container has a folder of the volume as an overlay's lower layer. Its program runs as one of the container's other users. It and the container's owner are in a show's group.
Some program on that machine has a texture open, and another node gives the texture to the show's group. Through the overlay it now gives `EACCES` on every try, though the program can read it without the overlay.
The journal's "overlay-refuses-changed-file" is marked fixed, and guesses at this case. It is not among the known issues.

Right: the read succeeds, as on a local disk (P452, P19, P37).

It takes plain use.

## The cause

Overlayfs calls with its mounter's credentials, so `find_details` in crates/mount/src/callers/credentials.rs finds none. `on_behalf_of` in crates/mount/src/admission/permissions.rs
then assumes no groups, and does not trust the kernel's verdict on a file with `History::ChangedElsewhere`. That history lasts for as long as the kernel keeps the inode.

## What was tried

Nothing yet.

## The test

[`overlay-refuses-file-opened-up-elsewhere`](../../tests/bugs/answers/overlay-refuses-file-opened-up-elsewhere.py) is expected to fail.
