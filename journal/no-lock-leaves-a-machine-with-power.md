+++
topic = "fencing"
+++

# No lock leaves a machine that has power

## The problem

Nine open bugs had one cause: a program outlives its node's lease, and the kernel answers it without asking us. [The known issue](bugs/no-fence-agent.md) lists them.
Each had been worked on alone, and each file ended with "no fix is left to try". A fence agent was the stated way round, but it was off by default, and it had holes of its own:

| Hole | How we knew |
|---|---|
| Any restart spared the machine, even one that left old pages mapped for good | A mock agent that kills the machine's programs, with the node's three processes killed and started again |
| `rmdir` waited only until a node was marked dead, and a node left cleanly after root had aborted its mount | Both still showed with that mock agent |
| An agent that was no longer wanted [went on, and fired](bugs/late-agent-kills-returned-node.md) | A node was back after 2.3 s, and lost its power at 8.2 s |
| A [mistyped agent](bugs/mistyped-fence-agent-stops-farm.md) or an [unlisted machine](bugs/unlisted-machine-is-never-fenced.md) showed only at the first death | Other nodes got `EIO` after 25 s |
| An agent with any argument ignores its input and reboots. `method=cycle` can succeed early. Most agents drop `nodename`. Some cut no power | Reading the library of the fence-agents project |

## The decision

A farm must name an agent, or say `"none"`. With an agent, a dead node's locks stay until its machine has lost power, or has proved that it has neither the pages nor the lock holders.

| Option | Verdict |
|---|---|
| Require an agent, as GFS2 does | Chosen. It is a refusal and not a cure: farms that say `"none"` keep the bugs |
| A new FUSE connection for each incarnation | A restart is that design already. Seven of eleven kinds of holder escaped it, and working directories and bind mounts break |
| Freeze the programs on a lapse | Reasoned. After 25 s the node must thaw them, kill them, or break its deadline |
| A watchdog that follows the lease | Reasoned. A short outage of the store would reset every machine |
| With an agent, do not purge on a mere lapse | Tried, in about 10 lines. It kept all 8 MiB of a cache through a restart of the store, and hid no ends. It was left out: `"none"` needs the purge, so there would be two behaviours to test |

## What counts as proof

| Option | Verdict |
|---|---|
| Any later join from that name and address | The old rule, and wrong after three kills |
| Only a new boot id | Safe and smallest. But every crash of a daemon, and every `glockworks fence`, would cost a power cycle |
| The sentry says by UDP that the machine is clean | Not built. It would also spare a node that cannot rejoin. But its secrets travel in the clear, and it cannot say that a write to the disk has ended |
| **A new boot id, or a finished purge and the kills, carried by the join** | Chosen |

Each member has an `Origin`: its boot, and a *lineage*. A process keeps its lineage through a fencing once it has purged and killed. A new daemon takes over the last one's lineage only if a file in `/run` says that the last purge finished,
the lock on that file shows that all three old processes are gone, and its own search for holders was complete. A missing file proves nothing. A purge counts only if the connection was still up afterwards, since on an aborted one it finishes at once and does nothing.

A new era knows no old members, so there the evidence can only be negative: a machine is spared unless its own mount point has a record of a node that was not cleaned up after.
That misses a second mount point, and a `/run` that was replaced with its container.

A machine that may be running gets 3.5 s to come back, and more while its sentry says that it is purging. A silent one gets none, since it has had 5 s and its waiters are promised 10.
With Debian's `fence_dummy`, a killed daemon's file could be read elsewhere after 3.7 s. Without an agent that takes about 2 s.

## Ending a run

The first idea was to kill the process group from the daemon. That fails just when it matters, if the daemon is killed or frozen. So a shell inside the group kills it, at the time limit or when a pipe from the daemon closes.

Killing is not enough, because the run is on another node, which hears of the return later than the returning node does. A message that the run has ended would need a new change of the view.
But the removal of the dead member already says so, if the recoverer reaps the run before it reports. So a node serves nothing while a member of its name is dead, which costs it the lease and the replay.
If the recoverer dies, its successor waits until that one has been removed too.

One gap is left. A recoverer that is a command or has no slot is removed without losing its power. If it is frozen, its run can go on until the time limit.

## Trying the agent

`action=status` alone would have been dangerous. `fence_agent` was a shell command, and one that ignores its input would have powered off each machine as it mounted.
So an agent is now one program, it is first asked for its metadata with no machine named, and only one that answers is asked for the status.

The metadata also tells which agents cut no power: they ask for `on` to be run automatically. Of the 82 Python agents in Debian's fence-agents 4.12.1, 72 could print theirs here. Six say so (`fence_brocade`, `fence_cisco_mds`, `fence_ifmib`, `fence_mpath`, `fence_sanbox2` and `fence_scsi`),
and two more have no `status`. No real power controller was driven.

A wrong guess was to try the agent first of all. A machine whose controller has died is just the one whose locks are stuck, and it could then never have freed them. To try it while a member would hold up every `rmdir` for as long as an agent hangs.
So a machine with dead members joins, gives its proof, leaves, and is then tried.

## An abort that the node did not make

To write back and then leave with an error is not enough, since a clean stop gives back each lock on the way, and a recall that the kernel refuses counts as done. So once the connection is cut, a member finishes no demote and answers no call. That costs one atomic load for each.
Every unmount cuts the connection too. `FUSE_ABORT_ERROR` does not tell the two apart, since by reading `umount -f` does not set it. The connection's folder in `fusectl` does: it goes with the last use of the mount.

## What the simulator found

The subject `power` was written after the first version had passed every script. Eight of its first 400 seeds failed, and five of the next 7,600.

- **Six: a restart with no proof served, and then lost its power.** It had been admitted before its predecessor was marked dead. I had deleted the probe of a namesake's port, thinking that proof replaced it. It is back, but now only makes a node wait.
- **Two: the model was wrong.** A node died while leaving, after it had emptied its cache, and the model counted its pages as still there.
- **Five: a new era took over a minute.** In the one that I read, each sweeper in turn cut its own power first, and the next waited its 15 s afresh. Its own machine now comes last.

After those changes, seeds 0 to 7,999 pass.

## The tests

`power-cut-leaves-nothing-stale` has ten cases. With 0.1.0 and the same mock agent, four show old data: the restart, the abort and both of `getcwd`. The other six needed only the agent.
`proof-spares-machine` has the other side, and [`spared-machine-gives-old-fionread`](bugs/spared-machine-gives-old-fionread.md) what is left.

Tests that gave `fence_agent` a shell command now wrap the same command in a mock agent. `a_machine_that_joins_again_needs_no_agent` became `a_machine_that_joins_again_with_proof_needs_no_agent`, beside `a_restart_without_proof_spares_nobody_and_may_not_serve`.

## A second reader's check

It found [a false proof](bugs/abort-during-purge-counts-as-proof.md), [a power cut after a plain stop](bugs/stop-while-joining-cuts-power.md) and [a mount that a late controller failed](bugs/late-controller-fails-boot.md), which are fixed.
[Machines that boot late](bugs/late-boot-loses-power.md) and [a frozen command's run](bugs/frozen-command-fires-late-agent.md) are open.

Under a load of writes, no machine lost its power for a restart of the store after 1 or 12 s, a pause of it, a master's death or pause, a crash of one daemon or of all, a daemon killed with its supervisor, or a pause of 3.5 s.
A pause of 7 s did cost it, as decided. Nine aborts during a recall of 32 MiB left nothing stale, and eight successors that were killed while they started cost no power.

After `umount -l` and a new mount, the machine counted as having leftovers until its next boot, even when the old node had left cleanly. That [has been fixed](bugs/healthy-machine-loses-power.md).

The wrapped mock agents run the same commands as before, and `a_machine_that_joins_again_with_proof_needs_no_agent` with its two new siblings is stricter than the test that it replaced.
The simulator's excuse for a leaving node was too wide: it began when the node was asked, though a paused node has emptied nothing. It now begins when the node heeds that, as in the product. Another reader found that stricter, since it excuses only a part of what it did.
