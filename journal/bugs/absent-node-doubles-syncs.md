+++
status = "fixed"
+++

# A retired machine doubled the cost of syncs for good

A node that is fenced loses its watches, but not its handles. So while one is *absent*, a writer enters itself in each file's [record of losses](../a-record-of-losses.md) before it writes. On a disk 20 ms away, a write and a sync took 48 ms in place of 24.
Only a join under the same name ended that, and no command showed it.

Now `status` lists the absent. A name is struck off when the agent has cut that machine's power, or by `glockworks fence NODE --is-off`. Both need protocol level 16. A watchdog's proof strikes nobody off, since the machine may only have become clean.

[`absent-node-doubles-syncs`](../../tests/bugs/stuck/absent-node-doubles-syncs.py) checks the list, and times nothing.
