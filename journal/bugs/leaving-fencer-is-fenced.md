+++
status = "open"
class = "hangs"
issue = "**A node that unmounts while it replays a dead node's journal can be fenced in place of leaving.** Nothing is lost, but that recovery starts again, and others wait about 2 s longer. Let a fencing end before unmounting."
no_test_yet = "It was found too late for a script. One would be a race: stop the fencer as soon as it logs its replay."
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

## The cause

This is from the logs and from reading. `vacate` (`member/join.rs`) stops its own replay by preempting its own key. A request of that replay is then refused as `Fenced`, and the store's client fails every open request of the handle with that.
If the preemption has not been answered yet, it fails too, though it has taken effect. `leave` takes any error of `vacate` for a reason to give up.

## What is left to try

Nothing has been tried. `vacate` could preempt through a handle of its own. It could take `Fenced` for success only if that shows that its writes are out.
Not tried either: whether the machine loses its power where only an agent fences the disk, since `sign_off` comes after the preemption.
