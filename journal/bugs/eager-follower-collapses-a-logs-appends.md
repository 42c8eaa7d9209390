+++
status = "fixed"
+++

# One eager reader cut a log's appends ninetyfold

## How it showed

A model, as a tester, had three nodes append to a log, and a fourth read what was new every millisecond. Appends fell from 27,000 a second to 300, with a callback for every second line.

## The cause

The reader took the log's last page, and had asked for it again before the next group of appends. That had two forms.

- **It had opened the log while that was quiet,** and so read through the page cache. In a trace each group waited 2.4 ms for the page's lock, and 2.4 for the telling, in which the reader's node [outwaits its threads](../readers-of-a-growing-file.md).
- **It read directly, with a large buffer.** The host did only reads of up to 64 KiB, so this one locked every page that the buffer could have held. The tester had not seen this one.

## The fix

- After growth has had to wait for a node's cached readers, the next `read` through each handle that took the last page rests, once, for eight times that cost, and at most 100 ms (`mount::pages::sizes::readers`). It goes on as soon as the file has stood still for one such cost. It rests in its request for attributes, where it holds no page.
- A long direct read goes to the host if less than 64 KiB is known to be left. Only if it gets that much does it lock its pages.

A minimum hold at the host was the other way. The reader's fill would then wait with its page locked, and each telling meanwhile would leave a thread blocked on that page. It was not built.

| On four cores of a crowded machine, one run each | Before | After |
|---|---|---|
| Cached: callbacks for a line; appends a second | 0.51; 250 | 0.055; 2,186 |
| Direct | 0.29; 2,299 | 0.002; 2,580 |
| No reader: appends a second | 7,304 | 4,981 |

## The test

[`eager-follower-collapses-a-logs-appends`](../../tests/bugs/stuck/eager-follower-collapses-a-logs-appends.py) counts the callbacks of both. In the simulator's scripts, `followed_logs` has such a follower and `busy_logs` has long reads, each while an appender is killed.
There it makes 52 to 213 reads beside 600 appends, in six seeds. One that uses `sendfile`, and so does not rest, makes 1,900 to 3,500, and the appends take three times as long.

## The cost

A cached follower of a busy log sees its lines up to 100 ms later, and of a quiet one a few milliseconds. What it reads is as new as ever. Each rest costs one look at the caller's stack, since a `SEEK_END` must not rest. A task has no more events.

## A second model's attack

At first every cached read and `SEEK_END` on the follower's node rested. It gave no wrong answer, but slowed two others. Each figure is one run of 3 s, beside appenders that pause 1 ms.

| | 0.7.0 | All rest | Only the taker rests, and not in a seek |
|---|---|---|---|
| Reads of old lines, by another program on that node | 8,206 | 441 | 6,010 |
| Appends on that node, if the follower seeks the end; their p99 | 249; 23 ms | 431; 71 ms | 1,135; 7 ms |
| Callbacks for a line in the script, five runs | | 0.04 to 0.06 | 0.07 to 0.13 |

Counting from the handle's latest last page (2f7fa5fd) lost the gain, at 0.29 callbacks: an eager follower has always taken another by the time that it asks. So the first one counts.
`neither_a_followers_seek_nor_a_reader_of_old_lines_rests` holds both.

Four readers also made 12,000 reads of 64 KiB to 1 MiB near the end, beside appends, truncates and mapped stores on two nodes. None had a wrong length or old bytes.

## What is left

Each group is still told to each reader, which halves the rate of three appenders. A follower that uses a mapping, `sendfile` or asynchronous reads may ask for no attributes, and then does not rest.
