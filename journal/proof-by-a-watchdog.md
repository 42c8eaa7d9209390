+++
topic = "fencing"
about = "how a silent machine's locks move with no power controller"
+++

# Proof by a watchdog

## The problem

[No lock moves without proof](no-lock-moves-without-proof.md), and a machine that has lost its power together with its controller gives none. [Two stages](fencing-in-two-stages.md) free most of its locks. Its files, and every removal of a directory, still waited for an operator.

A watchdog that follows the lease [had been turned down](no-lock-leaves-a-machine-with-power.md), since an outage of the store would reset every machine.

## The rule

The watchdog is fed while the node has a lease **or its kernel is clean**, in the sense that a fencer on the same machine already asks for. A supervisor that has covered for 3.25 s makes it so unasked.
So at a known time after its lease has ended, a machine is clean or has been reset. The node has the view record that time. Each master counts it from when it sees the member replayed, and then writes the proof into the view.

| Figure | Why |
|---|---|
| Clean after 3.25 s of cover | A cover begins at most 1.25 to 1.75 s into a pause, and a pause of 4 s must cost nothing |
| A timeout of 6 s | That leaves nearly 3 s to kill the holders of locks and hide the ends |
| Proof after twice the timeout | The feeder can be held up between its look and its write, for as long as its last write lasts |

A silent machine's files thus wait about 17.5 s. The aim was 15. A timeout of 5 s would give 15.5, with under 2 s for a search of `/proc` on a busy machine, and a miss there costs a reset.

## Options

| Option | Verdict |
|---|---|
| The supervisor feeds it | It can be replaced, and it ends before the mount has. The device would pass among three processes, and the last would have to stop it |
| **A process of its own** | Chosen. It reads two words of the board and the proof file, and has no FUSE device |
| The fencer counts the time | My first design. A fencer whose agent fails hands its turn back after 4 s, so the count would never end |
| At the lapse the feeder asks for proof, as a neighbour does | That word says that the member will never have a lease again. Every long outage would fence the whole farm |
| Under an agent, reset a machine that has files open | It would keep the rule that [such a machine loses its power](a-machine-in-use-loses-power.md). But a long outage of the store would then reset every busy machine |
| On by default | Not done. It is no proof in a guest that is paused, and nothing tells that from a real machine. And every test that mounts as a farm does would open its host's device |
| On by default only on a real machine with a hardware device | Not built. A guest can hide that it is one, and QEMU's usual chipset has a watchdog, so a wrong guess would give stale data with no setting to blame. Nothing says whether a workstation will be suspended. And an upgrade would start to reset machines with code that no hardware watchdog has run |

A node that starts after a feeder was killed must not feed the watchdog again, or the dead node's word is broken. A mark in `/run` stops it.

## The cost

- A node that has had no lease for 3 s loses its holders of locks, and shows false sizes, even if it is not fenced in the end. With the masters' bridge that takes a disk that is away for 33 s.
- On a farm with an agent, a machine that is cut off, and whose controller is dead, can give an old `FIONREAD` or `getcwd`, as with no agent.
- A purge that takes over 6 s costs a reset.

## The tests

[`silent-machine-keeps-files`](../tests/bugs/stuck/silent-machine-keeps-files.py) has a pipe for a device. In the simulator, the runs of `stages` have watchdogs that reset as late as they may, and no member may leave the view before that.

Linux's own driver was tried once, outside the suite: `softdog` with `soft_noboot=1`, in an emulated guest with 6.12. It did not fire while the daemon was frozen for 20 s with a file open, and it was stopped after an unmount and after a crash of the daemon.
It fired when the feeder was killed, and a second mount then refused to feed it. No hardware watchdog was tried, nor a shutdown under systemd, nor a driver with `nowayout=1`.
