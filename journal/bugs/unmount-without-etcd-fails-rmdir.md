+++
status = "fixed"
+++

# After an unmount while etcd is away, `rmdir` and `chown` give `EIO` on other nodes

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

While etcd has no quorum, one node unmounts cleanly. From then on, `chown` and `rmdir` on the other nodes wait 25 s and give `EIO`,
until etcd is back. The node that left need never have seen the file or the directory.
Right: without etcd's quorum, calls and unmounts go on (P84), and nobody waits for a node that has unmounted (P112).

## The cause

Only a write to etcd takes a member out of the view, so the one that had left was still live there. Four loops, each written by hand, called a peer until it answered or left the view. `Recaller::fetch` did the same for a directory's claimant.

## The fix

A master that has heard a member's wish to leave tells the others when that hangs up, and again in answer to any call that it is asked to relay there (`ToMember::Left`).
They treat it as gone at once. It has by then given up its caches, its locks and its key. No view changes, so none can fork.

The four loops are now one, `Member::call_until_gone`. By reading, three of them had no way out if a master dropped the answer while the route stayed up. It asks again after 4 s, and doubles that each time.

The message needs protocol level 15. Until an upgraded farm has raised its level, the bug stays.

## The test

[`unmount-without-etcd-fails-rmdir`](../../tests/bugs/stuck/unmount-without-etcd-fails-rmdir.py) shows it on release 0.5.0. The story `a_sender_that_has_left_without_the_view_store_holds_up_no_listing_or_removal` adds the claimant.
