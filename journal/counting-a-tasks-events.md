+++
topic = "working"
about = "a test that fails when the main job gets dearer, and why the suite failed by chance"
+++

# Counting a task's events, and a suite that passes every time

## The problem

Release 0.6.0 carried half of what 0.5.0 did, and no test noticed. Each of the four large causes had moved one count of events by a third or more. Times cannot be tested, but counts repeat.

## The test

[`task-counts-rise`](../tests/bugs/stuck/task-counts-rise.py) runs the main job slowly on eight nodes, and reads the metrics. Nodes now count their commits and their looks at `/proc`, in two counters of the process, so no message changed.

| Form | Kernel requests | Calls | Lock requests | Commits | Disk requests | Reads of `/proc` |
|---|---|---|---|---|---|---|
| One window of 12 s, divided by the offered rate. Four runs | 65 to 66 | 24 | 17 to 19 | 10.5 to 10.9 | 21 | 110 to 159 |
| The same on a machine with a load of 300, and an earlier build | 89 | 32 | 61 | 16 | 28 | 138 |
| **The least of four windows of 3 s, each divided by its renames.** Eight runs | 59 to 60 | 22 | 9.3 to 10.4 | 9.9 to 10.2 | 20 to 21 | 103 to 105, and once 127 |

The wrong guess was that counts do not depend on the machine. They do once tasks wait for each other, so the test has its own cores, and a low rate. The one high count of `/proc` was not traced.

With a margin of a quarter for all, the test failed a whole run on 13.2 lock requests, while the other five counts stayed put and tasks took 17 ms. Margins of 2.5 times for lock requests and 1.75 for `/proc` made the test blunt, and it still failed on a crowded machine, with 28 and 32.

So its tasks now take turns (`bench render --in-turn`), and every margin is a quarter again. In nine crowded runs, three at a time on four cores, lock requests were 7.9 to 9.2 and the other counts moved by under 3%. The price is that the test cannot see what only overlapping tasks cost.

### Windows of tasks

On a starved machine the test still failed, in three ways. Tasks fell 10 s behind and were skipped, which failed the job. A window held no request at all. Or lock requests were 11.6, with a limit of 10.9.
Those fall as the caches fill: about 13, 11, 9 and 8 in the four windows. So a slow machine's windows, which went by the clock, were all early ones. A wrong guess was that tasks with no pause between them meet in the frame.

Windows now go by tasks, and a task that takes turns is never skipped. Three runs of each test shared four cores with 24 busy loops: the old one gave no verdict in any, and the new one passed all.

| The highest verdict in 13 runs, with those three | Kernel requests | Calls | Lock requests | Commits | Disk requests | Reads of `/proc` | A crowded tile |
|---|---|---|---|---|---|---|---|
| Seen | 54.7 | 15.5 | 8.8 | 6.1 | 21.0 | 25.3 | 28 |
| The limit | 65 | 19.1 | 10.9 | 7.0 | 23.0 | 30 | 60 |

Disk requests are nearest. They are 20.2 on a quiet machine, and were 18.3 before the round's last fixes were merged. That rise was not traced.

## The queue

| Change | Why |
|---|---|
| The builds are entries of the queue, with a half, three eighths and an eighth of the cores | Scripts start as soon as the release build ends. Building at idle priority beside all tests would use the machine better, but a `busy` test would no longer have its cores to itself |
| The scripts that use under a core share theirs | They had passed at six to a core, and still showed their bugs on 0.5.0. With 130 Rust tests too, a replay of the scheduler gave 851 s in place of 1,172 |
| **Undone:** those Rust tests shared as well, and five tests to a core | A whole run took 19.7 minutes, and two of them failed. One had a race of its own. In the other a `fallocate` that should fill the volume left a MiB free, which 16 more runs did not repeat |
| Three tests have their true needs of memory | Shared pages had been counted once for each mapping, up to 790 GB. Two tests ran alone, and with the builds in the queue they held up everything for eight minutes |
| Each test has its own `/run/glockworks` | The shared one had grown to 131,000 files |
| A test of an open bug only reports | It guards no fix. A guest that such a bug lists checks promises too, so it stays strict |
