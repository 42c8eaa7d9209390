+++
status = "open"
class = "false-errors"
issue = "**In the simulator, a `close` on an old kernel once gave `EIO`.**"
no_test_yet = "It has no known trigger."
+++

# In the simulator, a `close` on an old kernel once gave `EIO`

## How it shows

One seed of 96 of `old-mounts`.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/writing-through-the-cache.md](../writing-through-the-cache.md).
It takes plain use. The promises: P37.

## The cause

It has not been traced.
