+++
status = "open"
class = "wrong-data"
grave = true
issue = "**`sendfile` from a log that two nodes append to can give zeros for its last lines**, on a busy node, with no fault. The file is right. Follow such a log with `read` through `O_DIRECT`."
races = ["follower-gets-zeros-for-lines"]
+++

# A log's follower gets zeros for its last lines

## How it shows

The suite found it. [The script of another bug](outage-shows-zeros-past-the-end.md) failed one whole run, but its zeros ended at the file's size, and not with their page. A direct read then gave the lines.

| Build | Runs of that script that showed such zeros | Reads with zeros in 40 s, with no outage and 2.5 times the pace | This bug's script |
|---|---|---|---|
| 0.7.0, `quick` | | 0, 0, 0, 0, and 1 in a run of 22 s | 4 of 4 |
| The first fixes for 0.8.0, `quick` | 0 of 6 | 0, 0, 0, 0, and 2 in a run of 22 s | |
| 7b48fe23, `release` | 5 of 29 | 12, 14, 15, 8, and 6 in a run of 22 s | 2 of 2 |

So 0.7.0 has it. **Whether 0.8.0 has made it likelier is not known**, since the profiles differ.

## The cause

It has not been traced. The kernel's size must have risen while a reader still had the old last page, which `pages::sizes::readers` is there to prevent. Whether the append was the reader's own node's is the next thing to learn.

## What was tried

| Guess | Trial | Result |
|---|---|---|
| A hidden end makes the node forget its readers' last pages | e813b5a3, reverted | 4 of 21 runs still showed it, two of them before any outage. By reading the guess is still true, but no test shows it |
| [The follower's rest](eager-follower-collapses-a-logs-appends.md) | No rest | 14, 18, 24 and 4 reads with zeros |

## The test

[`follower-gets-zeros-for-lines`](../../tests/bugs/wrong/follower-gets-zeros-for-lines.py) is expected to fail, though it may pass by chance.
