+++
topic = "running"
+++

# Mounting from fstab

mount(8) expects a helper that returns once the file system is there, and umount(8) one that is finished
when it returns. A node is a daemon that stays in the foreground, ends on purpose when an invariant breaks,
and writes back only *after* the kernel has unmounted it. Three things had to be decided. The options that
lost were reasoned about, not built.

## Who restarts the node

- **Nobody.** The helper would just put the node in the background. One failed assertion would then leave
  that machine's mount dead until morning.
- **systemd.** The helper would start a unit. But it is itself run by a mount unit at boot, and there is no
  systemd in a container.
- **A small parent, `tend`.** Chosen. It starts another node only while the dead mount is still in place, so
  `umount` is how an operator says "stop trying". It takes `ro` and `noexec` from that dead mount, or a crash
  would undo a remount.

The new node swaps its mount for the dead one, and I feared that systemd would see the gap and kill the
unit's processes. Under systemd 252, five `kill -9`s in a row each ended with the unit active and the
volume readable. The pause doubles from 1 s to 30 s while nodes keep dying young.

## How the helper knows that it is mounted

Polling the mount table cannot tell a new mount from its dead predecessor, whose device number it often
gets: the log of those five restarts shows the same one again. The node instead sends systemd's `READY=1`,
and the helper listens as systemd would. One mechanism serves fstab and `Type=notify`.

## When `umount` may return

FUSE tells a daemon of an unmount only by ending its reads. With plain umount(2), a shutdown would go on to
stop the network while the node was still writing back, and the farm would wait for it to be fenced.
`umount.glockworks` waits for the node, which took 0.1 s for an idle one, and fails if it did not leave cleanly.

My first version then told the node to stop, always. Before running it I saw that an unmount inside a
container, or of one of two binds, would have taken the volume from everybody else on the machine. It now
waits only if the kernel has dropped the file system, which `/sys/class/bdi` shows.

Once mounted, the type is `fuse.glockworks`, and that is the helper's name that `umount` and `remount` look
for. So the package has links for that name too, and for `fuseblk.glockworks`, which [`syncfs`](hearing-of-syncfs.md) later needed.

## Read-only

It is the kernel's flag and nothing more. A node that never wrote to the disk would need its own ways to
hold a lease, to be fenced and to free a deleted file that it was the last to close, and would still hold a
key that opens the whole disk. `remount,ro` can find the mount busy just after a `close`, because FUSE
releases files in the background, so the helper tries for a second.

## How it was tried

The package was installed in a fresh Debian 12 tree, booted under its own systemd in private namespaces. With
all roles on that one machine, `poweroff` just after an unsynced 20 MB copy took under 4 s, the node left
cleanly, and after the next boot the mounts were back and the copy whole.

Six such trees on a private bridge then followed [deployment.md](../docs/deployment.md), by a script that ran its
code blocks. That worked, but killing all six and booting them again did not: each got its address a second
after systemd had started, the node ended at once with "no route", and systemd tries a mount only once. A node now
waits for a route as it does for the store. One that booted 100 s before all the others then mounted by itself.

Last, the README was followed in another fresh tree with no C compiler, by an ordinary user with `sudo`. `make demo`
installed what it needed and passed, and so did the steps by hand, `make deb`, and the six machines again. `make test`
was not run there, only its installing.
