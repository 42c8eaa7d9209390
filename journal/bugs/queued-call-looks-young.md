+++
status = "open"
class = "hangs"
issue = "**A queued call that is woken over 32 times can outlast 30 s.**"
no_test_yet = "It needs an outage, and a quick timer in the caller."
+++

# A queued call that is woken over 32 times can outlast 30 s

## How it shows

A queued call that is woken over 32 times outlasts 30 s. A quick timer can keep a failing fault going.

An independent reader of the journal and the documents found that it had no entry. It is told in [`slow-loop-taken-for-overdue-call`](slow-loop-taken-for-overdue-call.md), [`failed-page-faults-for-ever`](failed-page-faults-for-ever.md).
It takes rare calls, and one fault. The promises: P13.

## What is left to try

None is known: a call's age is guessed from `/proc`.
