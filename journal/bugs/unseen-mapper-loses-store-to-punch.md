+++
status = "open"
class = "lost-data"
issue = "**A punch can wipe, with no error, a later store by a mapper that its node does not find:** one that maps the file through an overlay, or only for a moment. Do not punch pages that are in use."
no_test_yet = "It was found by reading. It needs a mapper behind an overlay, whose store lands between a punch's reply and its wipe, on the punch's edge or beside a detained `read` into the same range."
+++

# A punch can wipe the store of a mapper that it does not find

## How it shows

It has not been seen. A process maps the range through an overlay, or maps it after the first search for mappers and unmaps it before the second. It stores after the punch can be seen, and before the wipe.

On an edge of the punch that was always so. Within the range the next sync fails, unless a detained call has made a page dirty in the same wipe: [the rule that ended a false `EIO`](../stores-before-a-punch.md) then takes both for that call's.

## What is left to try

Refuse a punch while the file can be mapped writable on its node. That needs no search, and would delete most of the mechanism, but it is a false error for every `O_RDWR` handle.
