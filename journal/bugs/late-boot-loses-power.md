+++
status = "fixed"
+++

# Machines that boot late are switched off

## How it shows

A second reader stopped everything, changed the boot id, and started the servers first. Four machines then mounted after 0, 2, 8 and 23 s, and the agent was run against the last two.
With the store started last, no machine lost its power, in three runs.

## The cause

The first node to join fences all the old members. It cannot tell a machine that is booting from one that is frozen with its old pages.

## The options

| Option | Cost |
|---|---|
| **A longer grace when every member has died together**, chosen | Boots differ by minutes, and the locks of a machine that does not return stay until the grace is over |
| `reboot` as the default action | One more boot for each late machine. An agent of one's own that knows only `off` would pass its trial and then never fence |
| `on` after the `off` | One more boot, and a power cut in the middle of the first |

## The fix

A node that has been booted, and finds its own machine's earlier member still in the view, concludes that nobody was left to fence that. For `boot` under `[timing]`, three minutes by default, it runs no agent against the members that were there before it.
The conclusion can only cost time. It is wrong if one machine reboots before it has been fenced, as while etcd has no quorum, and another then dies within three minutes.
The simulator found that at once, in 12 of 191 seeds, where the second machine was up but had no proof. So the wait also ends when a node of that name joins, with proof or without.

A farm that has also lost etcd's data knows no earlier members, and [goes by its sweeper's own boot](healthy-machine-loses-power.md).

## The test

[`late-boot-loses-power`](../../tests/bugs/stuck/late-boot-loses-power.py), unchanged.
