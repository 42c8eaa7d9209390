+++
status = "fixed"
+++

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

By reading, a node's answer to a `chown` or to the growth of a file still makes calls through its own mount in the lane for all else, and can queue there.

## Attempts to break it

The bound of a second let [a late lookup bring old attributes in](slow-lookup-sees-old-attributes.md), which is fixed. No attempt was made to fill a lane.
On three cores `moves-fence-a-node.py` did not show with the old code, in one run, though a write took 3.7 s.
