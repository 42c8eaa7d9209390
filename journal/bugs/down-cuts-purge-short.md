+++
status = "fixed"
+++

# `down` and `umount -f` cut a long purge short

## How it showed

A node's kernel needed 16 s to drop its pages. `down` left 59 of 160 in a program's mappings for good, and all 160 when the undertaker was doing the purge.

## The cause

`down` aborted the connection after 10 s, and did not wait for an undertaker at all. `umount -f` aborted it after 60 s. After [an abort](aborted-connection-stale-mapping.md) no page can be dropped.

## The fix

Both wait until the supervisor or the undertaker has emptied the cache and aborted the connection itself (`empty_and_abort`). So does `up`, for what is left of a dead node.
A command must end, so after 60 s it fails, and says what the operator can do. The purge goes on, and calls on the mount fail meanwhile.

## The test

`down-cuts-purge-short` in `tests/bugs/lost`.

## The cost

By reading: `umount -f` takes up to 250 ms longer, until the undertaker has gone too. A purge that is stuck for good now needs the operator to kill the programs, and to run `umount --internal-only --force`.

## Attempts to break it

`umount -f` just after a supervisor had been killed left no page, in three rounds. By reading, the wait misses only a daemon that purges alone, after its supervisor and its undertaker have both died and could not be replaced.
