+++
status = "open"
class = "lost-data"
issue = "**On a full store, a store to a mapped hole is lost instead of giving `SIGBUS`** if another program on its node has just read that hole with `sendfile` or through a mapping. The next sync gives `ENOSPC`. Check `msync`, and keep room on the store's disk."
races = ["store-races-reader-on-full-store"]
+++

# A store that races a reader is lost on a full store

A model found it, as a tester. Beside a `sendfile` through `O_RDONLY`, 138 and 168 stores were lost in 12 s. [The fix for readers through `O_RDWR`](full-tree-fails-copies.md) opened the same gap to those, where 10 were lost.

**Cause.** A reader is given a hole with no promise, and its page is recalled at once. A store that lands in between sends no request. A quota lets that page pass its limit, but the store refuses it.

**Left to try.** Write such a page into the room that is kept for journals. That needs a bound, since a job that races on purpose could use all of that room.

**Test.** [The script](../../tests/bugs/lost/store-races-reader-on-full-store.py).
