+++
status = "fixed"
+++

# A late `stat` kept the time of change from before a `setxattr`

## How it showed

A model found it, as a tester of 0.7.0. On a busy node, `fstat` showed the old time of change for 2 s, or 15 s, after `setxattr` had returned.

## The cause

The kernel only marks the time as old. An earlier reply that it takes in later ends that mark. We made it drop such replies only after a change of an access list.

## The fix

Every `setxattr` and `removexattr` does so now, and so does every `fallocate`, which had the same gap with `KEEP_SIZE`. A reply whose thread is so late that our record of it has run out is dropped too. Those siblings were found by reading, and have no test of their own.

Each such call costs one notification if the kernel has the attributes. A task makes none of them.

A second model attacked it with racing calls on four nodes, under pauses. Some order of the calls explained every answer.

## The test

[`late-stat-keeps-time-from-before-setxattr`](../../tests/bugs/wrong/late-stat-keeps-time-from-before-setxattr.py).
