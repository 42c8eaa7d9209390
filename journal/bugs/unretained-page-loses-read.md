+++
status = "fixed"
+++

# With no descriptors left, a read into a mapping was lost in silence

It came with reading write-backs by `splice`, and was in no release.

## The cause

A page's frame is kept in a pipe. When none could be made, the page only counted as not retained, and a search for pins was left to find out whether that mattered. By then the read could have ended, and its page have gone. This is from reading.

## The fix

As before the change, a write-back whose pages cannot be retained fails its file's next sync.

## The test

[`unreadable-proc-fails-calls`](../../tests/bugs/lost/unreadable-proc-fails-calls.py) showed it in 2 of 9 runs of a release build, and in none of 30 of a quick build with the fix.
