+++
status = "fixed"
+++

# A full etcd looked healthy

An etcd at its quota answers reads and refuses writes. `status` only read, so it said "All is well", while a killed node was never marked dead
and reads of its files gave `EIO`. The masters logged about 3,500 warnings and as many all-clears in under a minute, since each good read ended
the outage that a failed write had begun, and its backoff with it.

An idle cluster writes 8 revisions in 40 s. `glockworks etcd` compacts them, but etcd by default does not, so an operator's own would fill
in some 17 days with 96 nodes.

`status` now asks each member for its alarms, and names the runbook's section. A master keeps the outage of writes apart from that of reads.
The script runs the runbook's own commands, and then needs the dead node to be fenced.

**Not chosen:** having the masters compact. That discards the history of every key, and so breaks the watches of whoever else uses that etcd.
