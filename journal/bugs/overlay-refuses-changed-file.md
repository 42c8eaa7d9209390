+++
status = "fixed"
+++

# Through a container's overlay, a file whose mode was changed on that node gives `EACCES`

## How it shows

An independent tester of a studio's programs found it, on release 0.5.0.

A rootless container has a folder of the volume as an overlay's lower layer. Its program runs as one of the container's other users, and reads files that it and the container's
owner may read through a supplementary group. A file whose mode was ever changed on this node, as `cp -p` and `rsync` do, gives `EACCES` on every try, though it can be read without the overlay.
Right: the reads succeed, as on a local disk. It breaks P19, P35 and P37, in plain use.
overlayfs calls with its mounter's credentials, so `find_details` (crates/mount/src/callers/credentials.rs) finds none, and `on_behalf_of` (crates/mount/src/admission/permissions.rs) assumes no groups.
It would trust the kernel for an inode with `History::ChangedHere`, but nothing records that: `note_changed_here` (crates/mount/src/session/attributes.rs) leaves it to `show`, which says `ChangedElsewhere`.
CONTROL=1 makes the changes on another node, before this one has seen the files.

## The fix

`note_changed_here` records that history again.

## The cost

None. By reading, such a caller can still be refused a file whose mode another node changed while this kernel kept the inode, or that a list lets it read by a supplementary group.

## The test

[`overlay-refuses-changed-file`](../../tests/bugs/answers/overlay-refuses-changed-file.py) showed it on release 0.5.0, and passes now.
