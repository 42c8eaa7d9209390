+++
status = "fixed"
+++

# A ring's read into a mapping was lost while retained pages were short of room

## How it showed

The suite found it on a starved machine, and a model traced it. In `reads_and_writes_do_what_was_asked…`, a read through an `io_uring` returned its full count, and another node did not see the bytes.
The daemon had logged [a flood of suspects](suspect-flood-fails-sync.md).

## The cause

A read whose buffer cannot be found is answered if [the retained pages are sure to keep it](ring-read-into-mapping-is-refused.md). That was asked of the frames that the file still had, and so was true of a file whose frames had gone.
They can go under a read in two ways: they are given up in a flood, or a search that is short of room lets them go. Such a search goes by its looks alone, and the likely miss is a look that comes late.

The first guess was that only giving up did it. With just that cured, two of two runs still lost a read.

## The fix

Either way of going counts as a page that could not be retained, so a read that may have begun before is refused. A frame that is given up has its stores merged first.

## The cost

More such reads give `EAGAIN` or `EBUSY` while over half of the room is taken. No tester has tried to break this fix.

## The test

`reads_and_writes_do_what_was_asked_in_every_way_of_asking`, which shows it only on a starved machine: two at once, beside 24 busy loops on four cores.
