+++
status = "open"
class = "hangs"
issue = "**After a power cut of the whole farm, the fence agent switches off each machine that mounts over 3.5 s after the first,** and it stays off. Start the masters or the store last, or give the agent `action = \"reboot\"`."
scripts = ["late-boot-loses-power"]
+++

# Machines that boot late are switched off

## How it shows

A second reader stopped everything, changed the boot id, and started the servers first. Four machines then mounted after 0, 2, 8 and 23 s, and the agent was run against the last two.
With the store started last, no machine lost its power, in three runs.

## The cause

The first node to join fences all the old members. It cannot tell a machine that is booting from one that is frozen with its old pages.

## The options

Nothing was built.

| Option | Cost |
|---|---|
| A longer grace when every member has died together | Boots differ by minutes, and no old member's lock moves until the grace is over |
| `reboot` as the default action | One more boot for each late machine. An agent of one's own that knows only `off` would pass its trial and then never fence |

## The test

[`late-boot-loses-power`](../../tests/bugs/stuck/late-boot-loses-power.py) is expected to fail.
