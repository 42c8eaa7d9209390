+++
status = "fixed"
+++

# `stat` and `SEEK_END` showed growth that another node's kernel did not have yet

## How it showed

Six nodes appended to one log. A program took its size on one node, and at once asked a second node's kernel, with `FIONREAD`. That had a smaller size in 96 of 720 looks after `fstat`, and in 80 of 720 after `SEEK_END`.
A `sendfile` there ended short, and a mapping would have given `SIGBUS`. One of 3,000 seeds of the simulator's `growth` had shown the same after a `SEEK_END`.

## The cause

A host holds back each answer until [every watcher has the size in it](../telling-readers-of-growth.md). But it goes on committing, and a watcher often hears of the next growth before that answer comes.
The watcher then put the greater size into the answer, since the size gate takes a smaller one for a shrink. So the host had waited for one size, and the program was shown another.

`SEEK_END` had a second way in. It returns the kernel's size as of when its caller runs, whatever the reply said, and the next raise can come first.

## The fix

A node remembers the greatest size in a host's description. Before it shows a greater one, it asks the host to wait until all watchers have that one (`Work::AwaitWatchers`). That ends even under steady appends, since the size is fixed before the question.

For a request through a handle, which may be a `SEEK_END`, the size is the greatest that the kernel may have. Greater raises wait from the question until the caller has run (`Effect::Seek`). The proof is its next request, or the watch that readers already get.

Two such waits cannot block each other, since each lets every raise up to its own size by. But a new host knows no watcher's size, and tells all of them the newest. So a seek lets the raises by after 50 ms, and starts again with twice the patience.

| Option, of which only the last was built | Against it |
|---|---|
| Show the host's size, and give the gate the greater one | It costs no message, and cures `stat`. It leaves `SEEK_END` |
| Ask for the description again | Under steady appends the new answer is behind too |
| Tell the watchers in lockstep, so that each message confirms the last | Every append would wait for more, for the sake of a rare call |
| Hold the file's size still for a `SEEK_END`, as for a cut | A hold does not stop a host, and `fopen` with `"a"` makes that call |
| **Ask the host about one size** | One more round trip, only for a size that is newer than the description |

My first guess was that only `stat` was wrong, as the first script tried nothing else. `SEEK_END` was wrong as often.

## What it costs

A file that is not hot pays nothing, and neither does a `stat` of a hot file that has not grown meanwhile. A thread that is starved inside a `SEEK_END` of a hot file now [holds its growth up](starved-caller-holds-up-other-nodes.md), as a reader does.

A `SEEK_END` of a file that is *not* hot was not watched, since the kernel may answer it with no request. One that sends a request [now is](seek-end-wakes-to-told-size.md). That remainder is listed [with `FIONREAD`](fionread-beside-growth.md).

## The test

`stat-shows-untold-growth` now finds 0 of 720 for each call. The story `followers::a_size_that_one_node_has_shown_can_be_read_up_to_on_another` starves the seeker too, and failed before the fix.
