+++
status = "fixed"
+++

# A `fallocate` of hundreds of gigabytes gives `EIO` after 25 s

## How it shows

An independent tester of file contents found it, on release 0.5.0.

`fallocate` of a few hundred GiB gives `EIO` on an idle, healthy cluster whose volume of 40 TiB is empty, with the disk 1 ms away.
The log blames the disk or another node. The file keeps a size of 0, and all the space that it had got by then.

Right: it succeeds, as on a local disk. This breaks P19 and P37.

## The cause

An allocation took one group after another, and a new group costs about ten round trips. All steps shared the call's one deadline.

## The fix

- Each 256 MiB that it gets through renews the call's deadline, and the mount counts each piece as a call of its own. So `EIO` means again that something has not answered for 25 s.
- At the old rate the script's 8 TiB would then need over 20 minutes. So a long allocation takes 64 groups side by side, and one write of the map serves them all. It takes 45 s on the `quick` build.
- It ends when its caller is killed.

Taking groups ahead always, as was tried first, failed `a_long_allocation_counts_on_what_another_node_is_still_freeing`: the call filled the volume before the other node's reaper was done. So it hurries only if the volume has the room.

The cost: no limit on the whole call can hold for every size and disk, so a large `fallocate` can take over 30 s, as a large transfer can. P13 now says so. Calls that its own kernel queues behind it, such as writes to that file, wait as long.

Still open: [a large `fallocate` outlasts 30 s, and holds up its node's writes to the file](large-fallocate-outlasts-deadline.md).

## The test

[`large-fallocate-gives-eio`](../../tests/bugs/stuck/large-fallocate-gives-eio.py) shows it on release 0.5.0, and [`killed-fallocate-goes-on`](../../tests/bugs/stuck/killed-fallocate-goes-on.py) that such a call outlived a `SIGKILL`.
