+++
status = "fixed"
+++

# An append gave `EIO` if a truncate's notice was late

It came with [the refusal of false ends](position-counts-failed-append.md), and was in no release. Its author foresaw it, and an independent check showed it.

## The cause

An append that finds its file shorter than it was told looked for a cause for one second. A call over a link that has just been cut takes two seconds to find another route.
So if the truncating node could not reach the appender, the append was refused, though nothing had failed.

## The fix

The second suffices only once the node knows of a failure: a size has been taken back, or its own last append was abandoned. Until then it looks for 15 s.
A notice that is later still gives the same clear error. A size that nobody takes back now costs one append those 15 s.

| Option | Against it |
|---|---|
| Tell the watchers under the truncate's lock | A round trip under the lock for each truncate of an open file, and 0.6.0 would not send it |
| Ask every node before a refusal | A new message, and a wait for any node that is paused |

Neither was built.

## The tests

[`append-beside-late-truncate-fails`](../../tests/bugs/answers/append-beside-late-truncate-fails.py) showed it in three runs of three, and then in none of ten. It did not show with the link cut one way and the log open on the truncating node.
The simulator has the same story, `proposals::an_append_does_not_fail_while_the_notice_of_a_truncate_is_held_up`, which was run only with the fix.
