+++
topic = "proof"
about = "what was covered in 0.6.0, and the leads that are left"
+++

# A tester of the core's promises

An independent tester had an hour with 64a21240. [The recorder's verdicts](promise-checks.md#at-64a21240) are most of the result.
It also read the record of losses, tails, the setting aside of room, file locks, duties and proofs.

| Find | Trigger | Found by |
|---|---|---|
| [A rename publishes a lost write](bugs/rename-publishes-lost-write.md) | One fencing, or one crash of a daemon | The recorder |
| [Records of losses use up the reserves](bugs/loss-records-use-up-reserve.md) | A full volume or store | Reading |
| [Mappings still do](bugs/mappers-use-up-reserve.md) | A full volume | Trying that fix |

Two guesses were wrong. A lock from `SEEK_END` with a negative offset was placed rightly through every kind of handle, on hot files too. Two sharers of a `flock` that both asked for more did not deadlock.

## Leads that were not tried

- A `link`, or a rename by another node, of a file whose write a fencing has lost. Nothing there asks about losses either.
- A write with `O_DSYNC` does not read the record of losses, so it does not report another node's.
- Entries for stores are not counted against a full store's headroom.
- A living node's entry could outlast its withdrawal, if a late request is carried out after it. It would then count as a death, and kill mappers.
- With the masters away, each fault through a writable handle may search for 3 s, on a node that has no group.
- An appender that is not told of a race has too small a size in its kernel, which could give `EINVAL` for a lock from `SEEK_END`.
- `sudden` on Ceph, on a device, with an agent or at protocol 14. The recorder has no farm of several machines without an agent.
