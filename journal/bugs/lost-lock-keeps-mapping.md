+++
status = "fixed"
+++

# A mapping that had lost its lock stored over the new holder's data

## How it showed

A program held an `fcntl` lock on a file and had it mapped. Its node was fenced, and a program on another node took the lock, wrote and synced. Once anybody on the first
node had read the file, the old holder's stores succeeded and replaced the new holder's bytes, with no error. A cached read through a broken handle succeeded in the same way.
An independent tester of what clients see found it.

## The cause

Only the handle that a fill names was checked. But the page cache belongs to the file, so a page that was filled through any other handle served the broken one with no request.

## The fix

- While a file has a broken handle that can read, new handles bypass the page cache, so ordinary readers work and bring no page in. The kernel may not keep the file's attributes either,
  so every cached read asks, and one through a broken handle is refused.
- If the broken handle can be mapped writable, `session::stale_mappings` has a worker look through the machine's mappings before each fill, and refuses the fill if one of the file's may be that handle's.
  `/proc` does not name a mapping's handle, so `session::intents::kin` goes by descent: of a process and its ancestors, the nearest that has used a handle of the file decides. Other users' processes are [not looked at](long-maps-deny-others-pages.md) unless they descend from the broken handle's users.

To refuse every fill would have failed bystanders for the sake of a handle that was never mapped, which is the usual case. To send the holder a signal would not have stopped one that handles it.

## The test

`tests/bugs/lost/lost-lock-keeps-mapping.py`.

## The cost

Nothing, unless a file has a broken handle. Then its reads on that node are not cached, and, if the handle is open for reading and writing, each fill waits for a search of the machine's processes, and fails if one that may have the handle blocks that.
While such a handle's mapping lasts, the file's other mappings on that node get `SIGBUS`, and cached reads through older handles `EIO`, as do [`sendfile` and `cp`](stale-mapping-fails-copies.md) through any. They cannot be given a page without giving it to that mapping.
A mapping is taken for such a one if its process descends from the holder or is of its account, and no intact handle explains it. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script now demands that the holder is killed before it can store, and that the others' loads succeed.
