+++
status = "open"
class = "hangs"
issue = "**A node that unmounts can be fenced in place of leaving**, most often while it replays a dead node's journal. Nothing is lost, but that recovery starts again, and others wait about 2 s longer. Let a fencing end before unmounting."
races = ["leaving-fencer-is-fenced"]
+++

# A node that unmounts during a replay is fenced

## How it shows

An independent tester found it with [the recorder](../promise-checks.md#at-ed48f36f), in the run of seed 55990191 with `--agent`. It breaks P112, and P73.

The node logs `unmounting`, and then `this incarnation is over` with the reason `this process has been fenced from the disk`, in place of `left`. A master marks it dead because `it gave up`.
In that run `umount` succeeded and the machine kept its power. Its fencing took 2.1 s, and the first dead node's recovery waited for that.

To see it under `glockworks up`, with four nodes:

1. On node 3, make 1,500 small files and sync their directory. Kill its daemon.
2. Watch the others' logs. Send `SIGTERM` to the daemon that logs `replaying a fenced member's journal`, at once.

It showed in 10 rounds of 36 at ed48f36f, and in 3 of 30 at 64a21240, on an overloaded machine. It showed in none of 12 in which the signal came after `fencing done`. Every file was there afterwards.

### With no replay

[On separate machines](../the-farm-on-separate-machines.md), at 124f3ef7, all of an idle farm's 98 or 99 mounts were unmounted at once, six times. In three of those, 5 nodes in all logged the same two lines in place of `left`.
Three were fencing nobody, and logged them 0.1 to 0.2 s apart. The other two had just been asked to fence one of those, and had not begun a replay. A master gave `it gave up` or `its process is gone` as the cause.
Every `umount` succeeded, and `fsck` was clean. There was no fence agent. It was not traced: perhaps any request that is under way, such as a renewal, does what the replay's does below.

## The cause

This is from the logs and from reading. `vacate` (`member/join.rs`) stops its own replay by preempting its own key. A request of that replay is then refused as `Fenced`, and the store's client fails every open request of the handle with that.
If the preemption has not been answered yet, it fails too, though it has taken effect. `leave` takes any error of `vacate` for a reason to give up.

## What is left to try

Nothing has been tried. `vacate` could preempt through a handle of its own. It could take `Fenced` for success only if that shows that its writes are out.
Not tried either: whether the machine loses its power where only an agent fences the disk, since `sign_off` comes after the preemption.

## The test

[`leaving-fencer-is-fenced`](../../tests/bugs/hangs/leaving-fencer-is-fenced.py) stops the fencer as soon as it logs that it is fencing, and makes the store's writes 20 ms late. The window lies between the store's barring of a key and its answer.
A signal at the line `replaying` was nearly always too late, and showed it in 1 run of 15: the replay ended before the node came to its preemption. Late answers from the store did not help.
