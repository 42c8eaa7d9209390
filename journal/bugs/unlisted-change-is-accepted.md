+++
status = "fixed"
+++

# A change that could not be listed in `/run` was accepted, and an unreadable list was taken for empty

## How it showed

An independent tester of suspected losses found it, as half of [another bug](full-run-hides-loss.md). With `/run` full, a crash lost a write, and `fsync` gave 0. A reading of the design found the unreadable list, and a mark that stayed safe if it could not be changed.

## The cause

Each of those failures was only logged.

## The fix

A change or a writable page is admitted only once the mark is set and the lists have spare room, which is written ahead (`Exposure::admit_change`). Otherwise it gives `EIO`, or `SIGBUS`, and the log says why. A daemon that cannot read its predecessor's lists, or replace them, does not mount.

## The cost

With `/run` full, a node refuses changes while about 256 files or more are unsynced.

## The test

[`unlisted-change-is-accepted`](../../tests/bugs/lost/unlisted-change-is-accepted.py), [`unreadable-list-hides-loss`](../../tests/bugs/lost/unreadable-list-hides-loss.py), and the unit test `no_change_is_admitted_while_the_mark_cannot_be_set`.
