+++
status = "fixed"
+++

# Whoever can read or flood the sentry's datagrams can hasten or delay a fencing

## How it shows

Whoever reads or floods the sentry's UDP makes locks move before the purge ends, or delays them for 40 s.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/security.md](../../docs/security.md).
It takes a hostile user, and one fault. The promises: P3, P92.

## The cause

Each datagram began with the secret that made it valid, so whoever had seen one could answer in the sentry's place.

## The fix

[No lock moves without proof](../no-lock-moves-without-proof.md), so a sentry that is silenced no longer lets locks move before the purge has ended.
From level 15 each datagram is signed, by HMAC-SHA-256 with the two secrets, and neither is sent. An answer carries its question's number, and counts once. So nobody can say that a purge goes on, or dismiss [a last sentry](missed-farewell-keeps-locks.md).

A sentry still answers the unsigned question of release 0.5.0, which nobody sends from level 15. A mount from before `raise-level` keeps its secrets, one of which may have been seen. That gets its farewell, and so the key, but only once nothing is left of the node.

Whoever can drop or flood a node's traffic can still cut it off, with all that follows from that.

## The cost

A signature for each datagram. It was not measured.

## The test

`whoever_reads_the_datagrams_can_neither_forge_an_answer_nor_repeat_one`, in crates/cluster/src/sentry. It uses the new form, so it cannot be run against the old code. No test puts a proxy before a real node.
