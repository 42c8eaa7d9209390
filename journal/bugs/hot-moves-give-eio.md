+++
status = "fixed"
+++

# A rename between hot directories gave `EIO` with no fault

## How it showed

Four programs on each of 16 nodes made files in four nested directories, and moved them into the deepest. The store's answers were 40 ms late. Renames and removals took 5 to 10 s on average, and some gave `EIO` after 25 s.

## The cause

`glockworks locks` showed most nodes queued for the deepest directory's host lock, even for a lookup. There were two causes.

- A host that is handing over refuses work, and a caller that is refused for 0.1 s takes over. On this disk a handover takes longer than that. So one handover put every caller in the queue, and each of them caused another.
- [A move](../moves-between-hot-directories.md) was sent to the host of the directory that had been hot for longer. That was each source in turn, so their hosts kept taking the common target from each other.

## The fix

A host that is handing over keeps its refusal back until the lock has left, so the caller goes straight to the next host. A caller that has missed eight hosts in that way queues as before.
A move goes to the directory that more of its node's moves have had in common.
That left [a rarer collapse](hot-hosts-swap-for-ever.md).

| In 28 to 30 s, one or two runs each | Calls | The longest |
|---|---|---|
| Before | about 400 | `EIO` |
| Only the choice of the host | 455 | `EIO` |
| Only the late refusal | 1,074 | 5.4 s |
| Both | 4,300 | 2.0 s |

## The test

[`hot-moves-give-eio`](../../tests/bugs/wrong/hot-moves-give-eio.py).

## The cost

By reading, a call that meets a handover learns of its end up to a millisecond later.

## Attempts to break it

By reading, a hung host that holds back its refusals adds at most 2 s to each, and only once another node is queued for its lock, which the masters time.
