# Recalls queued behind waits that a user controlled

## How it showed

Five hundred threads each looked a name up and then computed on one core, and the node was fenced. So it was when another node moved 1,500
directories while one of their parents was locked here.

## The cause

Every watch of a thread, and every move, kept a thread of the one pool for as long as it waited. That pool grows ever more slowly, and recalls of
pages queued behind them. A recall of over 256 names, or of an inode that the kernel had just dropped, also waited for such a watch itself.

## The fix

- Each kind of job has a `Lane`, with a pool and a limit of its own: recalls, looks at threads, moves, and all else. A fenced node stays out only
  for recalls that are stuck.
- No job waits for a program to run. `await_run` takes one look at a time, and pauses on a timer. A guard waits for the review that was there already.
- Names lapse however many they are. Where a recall still needs a caller to take an answer in, it waits a second by the clock, and then guards against it.

The rules are stated in `mount::machine`.

## The test

`tests/bugs/users/busy-threads-fence-node.py` and `moves-fence-a-node.py`. A unit test in `machine/blocking.rs` blocks 5,000 moves and then makes a recall.

## The cost

All by reading. A directory stays guarded for up to 250 ms after its straggler has run, unless that makes a request. After a recall of over 1,024
names, a call that has the directory locked can wait for their timeouts, on its own node; before, the other nodes waited instead. Once 64 moves are
blocked, further ones wait, and walks into their parents wait up to 2 s.

## What is left

The lane for recalls adds a thread every 4 ms at worst, up to 4,096, so a recall can still queue behind others that are blocked on pages.

By reading, a caller that takes over a second to bring in an inode which the kernel had just dropped can see its old attributes for up to 250 ms, if it
asks through `O_PATH` or its working directory. Before, the recall waited for that caller without limit.
