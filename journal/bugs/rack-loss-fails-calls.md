+++
status = "open"
class = "false-errors"
issue = "**After a rack is lost, calls on the survivors can fail.**"
scripts = ["rack-loss-fails-calls"]
+++

# After a rack is lost, calls on the survivors can fail

## How it shows

After a rack is lost, calls on the survivors fail.

An independent reader of the journal and the documents found that it had no entry. It is told in [`rack-loss-stops-farm`](rack-loss-stops-farm.md).
It takes several faults. The promises: P14, P18.

## What is left to try

Shorten the wait of 15 s.

## The test

[`rack-loss-fails-calls`](../../tests/bugs/answers/rack-loss-fails-calls.py) needs an agent that takes 15 s, with which the loss of one node alone costs 20 s and no error. With an agent of 8 s, the rack's loss cost 21 s and no error. Calls that needed no dead node's lock waited 15 s.
