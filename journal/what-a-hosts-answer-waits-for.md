+++
topic = "files"
about = "every answer waits for its commit, unless it opts out"
+++

# What a host's answer waits for

A host must answer only with what its crash cannot undo. Up to 0.5.0 a list named the work that waits for a commit, and all other work had to see to that by itself.
A refused claim did not, and gave [`EEXIST` for a name that was then undone](bugs/eexist-for-a-name-that-is-undone.md).

## What is built

Each hosted transaction on the current view, whether it succeeds or fails, records the inode's latest commit. `Hosts::host` waits for that commit before any answer. These opt out, by name:

| Answer | Why it may |
|---|---|
| An early append | It carries [its tail](a-tail-with-each-answer.md) |
| A name that was found, a layout, a grant | It has been compared with the durable view, and has waited if that differed |

Work on the durable view records nothing, and waits for nothing. A move also commits its other directory, now after an error too.
A new host commits before it serves even if it finds no tail missing, since an earlier try may have been dropped before its commit.

## Options

Only the chosen one was built, and none was timed.

| Option | Why not |
|---|---|
| Commit before `Occupied` only | The next kind of work would make the same mistake |
| Let no answer opt out | Each grant changes the directory's times, so every lookup and create there would wait for a commit |
| Wait for the inode's latest commit at the time of the answer | A listing has committed already, and on a busy directory would wait twice |
| Record the commit of every block that is read | It costs a look-up on each read, on every node. The groups and the slot that it would add show nothing to a caller |
