+++
status = "fixed"
+++

# Claims piled up while the masters were away

## How it showed

With all masters stopped, 55,000 opens for writing in 12 s left a daemon at 180 MB. By reading, they would have used up the user's allowance, and a file that was opened after that would have had no claim.

## The cause

[Each open sent a claim](open-for-writing-needs-master.md), which keeps other nodes from running the file. A task then waited for the answer, even after the file had been closed.

## The fix

A file that has never had an execute bit cannot be run elsewhere until this node has shared its lock or given it up. So the claim is sent only then, ahead of that news and through the same master. A close just forgets it.
The same goes for a new file, unless it is made executable. Those claims cannot pile up, since a create needs a master.

## The test

[`claims-pile-up`](../../tests/bugs/stuck/claims-pile-up.py): 10,000 opens grew the daemon by 27 MiB, and now by none. [`open-for-writing-needs-master`](../../tests/bugs/stuck/open-for-writing-needs-master.py) tests that the claim still comes in time.

## The cost

None is known. By reading, most opens for writing now send two messages fewer.

## Attempts to break it

In 257 rounds on three nodes, a file was opened for writing on one, made executable on any, and run on another. In a third of them every node was writing to it meanwhile. Each `exec` gave `ETXTBSY`, and succeeded after the close.
