+++
status = "fixed"
+++

# `quota get` leaves out what a silent node has synced

[The recorder](../promise-checks.md) found it in its first run with quotas.

## How it showed

While a node was paused, or dead and not yet replayed, `quota get` and `quota list` gave a count that lacked its last seconds, synced changes too. They said nothing of that, and the manual calls the count exact.

## The cause

They shared the treasurer's recount, which gives a node one second and then reads its slot in place. That is right for the treasurer, since no write should wait for a node that it needs nothing of.

## The fix

A report asks again until every mount in the view has answered. A dead one leaves the view only after its replay. So the command waits as any call for that node's locks does, and fails after 25 s.
To mark the answer as loose would have needed a new field, which a script could overlook. `df` and `status` still give a recent figure at once.

**The price:** with no watchdog, a dead machine's journal is replayed only once [there is proof](locks-wait-for-operator.md). Until then every report fails after 25 s, though writes in the tree work.
With a watchdog the replay comes first, and a report waits for the proof without need. Leaving out the members that `View::is_replayed` would end that, and was not tried.

## The test

[`quota-get-misses-silent-node`](../../tests/bugs/wrong/quota-get-misses-silent-node.py).
