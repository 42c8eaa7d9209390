+++
status = "open"
class = "false-errors"
issue = "**Calls in hot directories can give `EIO` when nodes are starved of processor time,** while many nodes move files between them on a slow disk."
no_test_yet = "The test `hot-moves-give-eio` shows it now and then under such a load, and then fails. It has no test of its own."
+++

# Calls in hot directories give `EIO` on a starved machine

Found while checking [a fix](hot-hosts-swap-for-ever.md), with that fix in place. Six copies of [`hot-moves-give-eio`](../../tests/bugs/wrong/hot-moves-give-eio.py) ran at once, 96 nodes on four cores that the whole suite was using too. The load average was about 550. Three of 12 runs failed.

In two, a single `unlink` or `mknod` gave `EIO` after 25 s. In the third, ten calls of all three kinds did, some of them at once. None of these runs was traced, so it is not known whether hosts were still changing or the nodes were only starved.

A minute later, under the same load, old and new code ran side by side. One of three old farms gave `EIO`, and another made a quarter of its usual calls. The three new ones passed, and their longest call took 5.7 s.

No fix has been tried. The next step is to log each taking of a host lock in a run that fails.
