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

**The best lead, from reading only: a reader can sleep while it has the old page.** Nothing was run, and the kernel's part is from memory of `mm/filemap.c`.
`readers.rs` takes every sleeper to be harmless (`sleeping_functions: &[]`), and `outwait_everyone` leaves out the daemon's own threads.

1. A raise of the size is a store that fails, and so leaves an empty last page in the cache. The next reader fills that by `filemap_read_folio`, and not by reading ahead.
2. That function unlocks the filled page, and then waits until it is unlocked. After that it asks only whether the page is up to date, and not whether it is still in the cache.
3. A recall that was blocked on the page takes its lock in between, and removes it. The reader sleeps on that lock, and keeps the page.
4. The recall ends with the reader still asleep. Either its unlock wakes only an earlier waiter, such as a blocked raise, which has no processor yet. Or the log's other follower asks for the page, and `read_arrived` ends the recall before its thread has unlocked.
5. The wait for readers passes the sleeper over, and the size rises. The reader wakes, looks at the size, and sends the old page's zeros up to it.

That fits zeros that end at the size, a busy node, and a later read that is right. It needs no append of the reader's own node. Against it, the gap in step 3 is very short.
To try it, give that `Stretch` `filemap_read_folio` as a sleeping function, with `may_block` for its callers, or log the stacks of those who wait for a page during the search.

A weaker lead is a size that was too great, as when an append of this node lands short of the kernel's end (`placed < offset` in `requests.rs`). The log soon grows over such zeros, so a later read could not tell. A count of those appends would.
No fault was found in how `note_outwaited` forgets ends, or in the order of a host's recall and its telling.

## What was tried

| Guess | Trial | Result |
|---|---|---|
| A hidden end makes the node forget its readers' last pages | e813b5a3, kept, since the whole run that passed had it. Nobody has attacked it | 4 of 21 runs still showed it, two of them before any outage. By reading the guess is still true, but no test shows it |
| [The follower's rest](eager-follower-collapses-a-logs-appends.md) | No rest | 14, 18, 24 and 4 reads with zeros |

## The test

[`follower-gets-zeros-for-lines`](../../tests/bugs/wrong/follower-gets-zeros-for-lines.py) is expected to fail, though it may pass by chance.
