+++
status = "fixed"
+++

# A SAN's reservation ended when its holder was retired

## The problem

The reservation was of the type "registrants only", which one path holds. By its source, the Linux target releases it when that initiator's access is removed,
as when a render node is retired. The other keys stay, and a node looked only for its key. So nobody noticed until the next join or fencing, and meanwhile the
array took anybody's writes, among them those that a fenced machine still had queued. It was found by reading.

## The fix

- With `"reservations"`, the type is "all registrants". This reverses [an earlier choice](../fencing-on-a-san.md#choices), whose reason was a fear about tgt.
  tgt is a weak device, so it keeps the old type, and has a fence agent in any case.
- A reservation of the old type changes when its holder's key is preempted, so there is no moment without one. A node whose own machine holds it preempts itself as it joins.
  Releasing and reserving again would have left a gap.
- The look for the key, once a second, now covers the reservation, and takes it again if it has gone. That alone would have left a second in which a write could land.

## The tests

Three tests in the conformance suite's `hazards`, on the model of an array.

The suite also ran on the Linux 6.12 target over iSCSI, in an emulated guest. A reservation of the old type became "all registrants" at the first join. Twelve tests passed, and the reservation
stood when one of two registered initiators was removed, though that one had not made it. The NVMe side was not run.

The thirteenth test has two machines preempt each other at once. **It can lock that target up**, with both of its processors in `iscsi_trx`. That happened in one of eleven tries with the new type,
and at the first try with the old, so the type is not the cause.
