+++
status = "open"
class = "wrong-data"
issue = "**Just after an append has failed, the next one's file position can count its bytes**, on a node that has the file open for reading. The bytes are in the right place. Use `fstat` under a lock."
races = ["position-counts-failed-append"]
+++

# An append's position counts a failed append

## How it shows

Appends to a hot log fail in an outage. As it ends, one node appends alone, and its position is 68 or 70 in a file of 65 bytes. It was wrong in 17 of 19 runs. Often the failed bytes were the program's own last try.

## The cause

[A host tells readers first](../telling-readers-first.md), and takes a failed size back only 100 ms after the telling has ended. An append that begins before that is placed by the kernel at the failed size.
Before that change it was right in 11 of 11, because [the failed append took effect](failed-append-reaches-sendfile-late.md).

## Why it is no limit

It was listed under [`FIONREAD`'s limit](fionread-beside-growth.md), whose proof is that no request comes. Here a `WRITE` comes with the false offset, and could be refused.
Nor is it [a race of appends](racing-append-position-is-wrong.md), since no other call is under way. To refuse would cost a busy log nothing, as proposals fail only in an outage.

**Next:** send the kernel's offset with an append, and have the host refuse one that lies past the end while a failed proposal stands. A new host does not know of the old one's proposals, so that case needs a rule too. Nothing has been built.

## The test

[`position-counts-failed-append`](../../tests/bugs/wrong/position-counts-failed-append.py) is expected to fail, though it may pass by chance.
