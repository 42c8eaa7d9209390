+++
status = "fixed"
about = "the host was really full, and the tests were wrong"
+++

# A store on a small btrfs refused a write

## How it showed

A program writes and syncs 300 MiB, a MiB at a time, to a store on a btrfs of 700 MiB. A write gave `ENOSPC` in 2 of 10 runs side by side, and in 1 of 16 on release 0.6.0.
Later it did so in 5 of 5 runs on a crowded machine, two of them of release 0.7.0. That failed two scripts while they set their scenes.

## The cause

My wrong guess was that btrfs frees the overwritten blocks of the store's log late. A sync of the host freed nothing.
`btrfs filesystem df` showed that it had taken a second chunk for metadata, which it keeps twice: 230 MiB in all, for 1.5 MiB in use. That left 453 MiB for data.
The file, the journals, the log, the sums and the reserve had 445. So the host was full, and `ENOSPC` was right.

## The fix

None in the product. `full-btrfs-aborts-store` and `snapshot-shares-stores-reserve` have a host of 1 GiB. [Both still fill it](../changes-to-tests.md#080) before they judge.
