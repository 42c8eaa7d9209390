+++
status = "limit"
class = "wrong-data"
issue = "**`getcwd` can keep a removed path on a node that has failed**, while it is out, if the farm has no fence agent. With one, it can on the dead mount of a crashed daemon, until the new mount is in place. Call `stat` on `.` first, which waits or fails."
races = ["getcwd-on-fenced-node"]
+++

# `getcwd` keeps a removed or old path on a node that is fenced

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** `rmdir` now waits until the node has left the view, and then tells the node that answers for it. The cases `working_directory` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) cover it. A rename [does not wait](getcwd-lags-behind-rename.md), and a dead mount that is spared, since no file was open, hears nothing. What follows is still true of [a farm that chooses `"none"`](no-fence-agent.md).

## How it shows

While a node is out, `getcwd` there gives the paths that directories had before. After it has joined again, it checks the directories that its kernel knows at a hundred a second. Call `stat` on `.` first.

## The cause

A fenced node hears nothing, and its kernel answers `getcwd` by itself. [Nodes that are only slow](getcwd-keeps-removed-path.md) are waited for.

## What was tried

No fix is possible for the time that the node is out. `getcwd`, in `fs/d_path.c`, tests `d_unlinked` and calls `prepend_path`, under RCU and, on a retry, two spin locks. It calls no operation of the file system, looks at no timeout, and takes no lock that a daemon could hold.
So it can be neither held nor failed with `EIO`, even by aborting the connection. Its two answers are the path and `ENOENT`, and a node that hears nothing cannot know which is true.
To discard every entry at a lapse would say of each live directory that it had been removed, and `d_invalidate` would detach every mount beneath one.

For the same reason, catching up before serving again would hold no `getcwd` back. No fix is left to try.

## The test

[`getcwd-on-fenced-node`](../../tests/bugs/wrong/getcwd-on-fenced-node.py) is expected to fail without a fence agent.

## Attempts to break it

A second reader read `getcwd` and `prepend_path` in the kernel's source, and agrees with the proof.

## Just after a rejoin

Moves are now told only to the nodes that know the directory. [By reading](../testing-silences-and-audiences.md), a node that has joined again is not waited for until it has taken its locks for that, a few reads of the disk later. So its `getcwd` can lag for that much longer. No run has shown it.
