+++
topic = "speed"
+++

# Long timeouts, from first sight

**What a node holds shared keeps its attributes in the kernel for 15 s, and so do the names in a directory that it holds shared and has not lost lately.** A render task makes 6 fewer lookups, 11.3 in place of 17.8.

## The problem

Every timeout ended with the lease of 2 s, and a name had to earn its own by being asked for again. So each node looked its textures and shaders up over and over: 6.3 lookups a task were of such a name that it had seen before.
[Longer timeouts had been refused](attributes-with-each-lookup.md), since a frozen machine could have answered after its locks had moved. But now [no lock moves without proof](no-lock-moves-without-proof.md).

## The rule

| Who fails | What ends the timeouts |
|---|---|
| The daemon freezes, dies or is cut off | Each inode with a long timeout is on the supervisor's board, and the purge expires it. Every walk then asks about its directory first |
| The node is fenced, and joins again | All names that could outlast the lease lapse, as after a recall |
| All three processes, or the machine | Nothing. Its locks wait for the end of the superblock, or for the power to be cut, so its answers stay right. Those of directories [wait for the timeouts' end](fencing-in-two-stages.md) |

It applies only once the view has the level that guarantees the proof. It leaves out kernels before 6.16, and a gateway's mount, whose server looks names up with the directory locked.
At most 1,024 names a second are trusted at first sight, since each is recorded for 45 s. The others earn their timeouts as before.

## The stall of 25 s

An earlier trial gave 56 s, and one task in one run at full size took 25.6 s. That run was not repeated, so its cause is inferred. But this stall exists, and the simulator shows it:

1. A create, a rename or a removal has the kernel's lock on a directory when another node changes a name that is cached there.
2. The names lapse. They cannot be expired without that lock, so the directory's attributes are withheld meanwhile.
3. The holder checks the directory's permissions once more, and is held like any walk. So it waits for the timeout, or its deadline of 25 s.

That had always cost up to 1.75 s, or 15 s on a search path. Such a caller has found all its names already, so holding it gains nothing. After 10 ms its stack is now read, and it goes on if it is past its walks.
Everybody else still waits while the holder is slow for a reason of its own, which widens P65's exception.

For the same reason a rename into another directory lets a long name lapse. Otherwise the renamed inode's demote could wait for its timeout, and other nodes with it.

**Two mistakes.** At first the caller also had to be in one of a list of system calls. The simulator's `mounts` seed 7 then showed a create that waited 15 s, since its driver shows another number. So would a 32-bit program or a ring. The stack alone now decides.

And at first those 10 ms did not end with the call's deadline. `a_queue_of_removals_ends_in_time_on_a_slow_disk` then failed, since each overdue call in the queue took that long again.

## The tests

The simulator's `long_timeouts` has three stories. Each of these was taken out in turn, and one story then failed: the long timeouts, the holder's pass, the lapse after a fencing, and the rows for the supervisor.
On real mounts, two nodes raced to rename 160 files that both had looked at. The longest rename of four runs took 0.04 s. That was not tried without the holder's pass, so it is not kept as a test.

## The gain

`render` on 4 nodes at 83 tasks a second, one run each, by `scripts/count-events`. The first is of 10 s and leaves out the cold first second, and the second is of all 15.

| For each task | Before | After |
|---|---|---|
| Lookups | 17.8 | 11.3 |
| All requests | 68.0 | 62.7 |

The earlier trial, which imitated this on a release build, saved 3% of a task's processor time in each of two runs. Of the lookups that are left, 5.4 are in hot directories, and the rest are first sights.

## Not built

Inodes that a node holds exclusively keep the short timeouts. By reading, long ones would be as safe there, and would spare a second `git status` or `du` all its requests.
