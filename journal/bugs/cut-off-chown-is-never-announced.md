+++
status = "open"
class = "false-errors"
issue = "**A new owner's `fchmod` can give `EPERM`** on a node that has the file open, if the `chown` gave `EIO` on a node that was then fenced. A `stat` there puts it right."
scripts = ["cut-off-chown-is-never-announced"]
+++

# A `chown` on a node that is then fenced is never announced

A model found it, as a tester of 0.7.0. No fix has been tried yet.

## The cause

As for [a rename](cut-off-rename-leaves-old-path-for-good.md). A second `chown` changes nothing, and so announces nothing.

## A fix to try

The same catching up. Announcing every `chown` would cover a repeat, but would cost `chown -R` a round of calls for each file that it leaves as it is.

A second model read the change and ran its script, but made no new attack on it.

## The test

[`cut-off-chown-is-never-announced`](../../tests/bugs/answers/cut-off-chown-is-never-announced.py).
