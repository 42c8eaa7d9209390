+++
status = "open"
class = "false-errors"
issue = "**After a rack is lost, calls on the survivors can fail.**"
no_test_yet = "It needs the faults of `rack-loss-stops-farm`, with no error allowed."
+++

# After a rack is lost, calls on the survivors can fail

## How it shows

After a rack is lost, calls on the survivors fail.

An independent reader of the journal and the documents found that it had no entry. It is told in [`rack-loss-stops-farm`](rack-loss-stops-farm.md).
It takes several faults. The promises: P14, P18.

## What is left to try

Shorten the wait of 15 s.
