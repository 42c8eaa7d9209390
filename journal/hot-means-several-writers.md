+++
topic = "speed"
about = "one writer that others watch"
+++

# Hot means several writers

**Conclusion.** A file turns hot when two nodes ask for its lock to write, within 2 s of each other. It cools when its host has seen no second writer for 2 s and 64 calls.
Masters and hosts share the rule, in `lock::rivalry`. A directory needs only one node that changes it, and any other that uses it.

## The problem

A lock turned hot at its second handoff, if a writer asked. One `stat` from another node and one more write were enough. Each write then waited for a commit, 14 to 40 times as long as before.
A host ended the deferral only if it saw one node alone, or only reads, so a `stat` each second kept it up for good.

## Options

| Option | Verdict |
|---|---|
| Keep the rule, and let a host answer its own writes early | The writer need not be the host, and still pays for page locks. Not built |
| Several writers, for directories too | A directory's handoff waits for cached names to expire, so one deleter beside listers is faster hosted. Not built |
| **Several writers for a file; any company for a directory** | Built. A master knows no types, so a change of names asks with `Deferral::Invite` |

## Figures

Appends of 2 KiB a second, by one program, while another node watches. Release builds on four cores of a busy machine, 3 s each.

| The other node runs | Before | After, two runs |
|---|---|---|
| Nothing, at the start and at the end | 4,900 and 7,700 | 14,400 and 18,400; 19,400 and 27,600 |
| `stat` each second | 1,300 | 11,700; 28,100 |
| `ls -l` ten times a second | 1,400 | 15,400; 28,600 |
| `ls -l` without a pause | 1,400 | 11,900; 15,600 |
| `tail -f` | 1,100 | 2,900; 3,700 |

The first row rose because an append of 256 bytes or more no longer needs a helper thread's look.

**`tail -f` still slows its writer sixfold.** Its node has the file open, so [its kernel must have each size](telling-readers-of-growth.md) before the write returns, and that is a round trip.
Giving that kernel a greater size would spare it, and [made `FIONREAD` wrong](bugs/fionread-of-idle-reader.md) when it was tried.

## What it costs

By reading, a new frame and its log each change hands twice more before they turn hot, since their maker's first lock is no handoff. That touches one or two tasks in 256.
A file that one node changes with `write` is no longer locked by the page, so each of its turns takes the readers' lock.

I applied the rule to stores through mappings too, and that was wrong. A reader then took the mapper's whole lock, and two scripts about late stores failed. I had run only the scripts that speak of hot files.
