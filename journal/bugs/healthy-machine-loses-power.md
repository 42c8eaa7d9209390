+++
status = "fixed"
+++

# After `umount -l`, or once etcd has lost its data, sound machines can be switched off

## How it shows

After `umount -l`, or once etcd has lost its data, a new era powers sound machines off.

An independent reader of the journal and the documents found that it had no entry. It is told in [`late-boot-loses-power`](late-boot-loses-power.md); [docs/san.md](../../docs/san.md).
It takes several faults. The promises: P71, P87.

## The cause

A daemon that started while a detached one still ran found that one's proof unclean, and said that its machine had leftovers until the next boot.
And a new era, which knows no earlier members, could not tell a power cut, so it gave machines 15 s.

## The fix

A detached node that still runs is no longer counted as a leftover. A new era looks at its proof when the time comes, as it does at any second mount's.
The sweeper runs no agent until its own machine has been up for `boot` under `[timing]`, unless all the others have joined. To wait that long in every new era would have cost three minutes whenever a listed machine is off.

## The cost

A new era that begins within three minutes of its sweeper's boot waits out the rest of them for a machine that is off.

A listed machine that is up and does not mount [is still switched off](unmounted-machine-is-off-in-new-era.md).

## The tests

[`healthy-machine-loses-power`](../../tests/bugs/stuck/healthy-machine-loses-power.py) and [`new-era-switches-off-booting-machine`](../../tests/bugs/stuck/new-era-switches-off-booting-machine.py).
