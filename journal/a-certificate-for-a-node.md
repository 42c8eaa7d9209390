+++
topic = "running"
about = "keeping a node's key out of etcd and the operator's chair, and revoking it"
+++

# A certificate for a node

**The problem.** Every certificate was good for every role, and one stolen render node meant a new authority and a stopped farm.

## Keeping a node out of etcd

Our own servers can look at a peer's role. etcd lets anyone whom the authority has signed write the view, which is all of a master's power.

| Option | Verdict |
|---|---|
| etcd's users and roles | They live in etcd's data, which may be emptied at any time, and they would bind a studio's own etcd |
| A second authority for nodes | Two roots to hand out, and `nbdcopy` and etcd would need different files |
| A node's certificate is marked only for a server's use | Built. etcd refuses it with no setting, and our processes hold clients to a server's test. Nodes only ever read the view, as they join or look for masters, and now ask a master to do that |

A node still has the raw disk. So this limits what a stolen key can do to the cluster's servers, and makes revoking it mean something. It does not protect the files.

## Where revocations are kept

I meant to put them in the view, which reaches every member. But a new era begins with an empty view, the store never sees one, and its encoding would have changed.
They have a key of their own in etcd. Each server reads it once a second, and puts back what it lacks. The store also keeps a file, and masters tell their members.
Nodes must know too: a caller only claims its incarnation, so a revoked machine could otherwise have had a host read and write for it.

The command does not take a server's word. It issues a certificate with the revoked serial, and waits until each server refuses that.

A server's certificate cannot be revoked, since etcd would need a list in a file on each of its machines.
