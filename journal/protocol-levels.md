+++
topic = "running"
about = "how two releases share a cluster, and why an operator raises the level"
+++

# Protocol levels

Until 0.5.0 each greeting carried one number, and any difference ended the connection. So every upgrade stopped the farm.

## What is built

A build speaks a range of levels (`net::build`). The view holds the one that the cluster speaks, and each member's and master's build.
Two processes connect if their ranges overlap. The view alone decides who may join, so that is settled by the same compare-and-swap as a rise of the level:
whichever of the two comes second is refused.

Members carry views between masters. In its first run the fuzzer had one carry a made-up level, which the master then wrote to etcd, where nobody could read it. A master now takes no such view.

The store is in no view. It gives its build when a client attaches, and each connection can use what both ends know.
A running node treats a store that it cannot talk to as one that is away, so installing a wrong store costs time and no data.

## Adding a message

Postcard has no tags for fields, but it numbers variants. So add a variant at the end of its enum, raise `LEVELS.newest`, and send it only if `view.level` has reached that.
The receiver needs no check, and no common moment of change: the level rises only when every process in the view can decode the new variant.
A new field of the view goes after the others, and is encoded only from its level on. The level is the view's first field, so a release that can read nothing else still gives the right refusal.
The release after that may raise `LEVELS.oldest`, and drop the old way.

## Options

| Option | Why not |
|---|---|
| Each connection picks its own level | Masters relay calls, members carry views, and all must apply a change alike. A pair's level says nothing of the third party |
| Tagged fields, as in protobuf | Every lock message would pay in bytes and decoding. A new rule of locking would still need everybody's agreement |
| The level rises once all members can | A machine that is switched off is no member. Replacing the masters of an idle farm would shut out every node, and close the way back |
| **An operator raises it** | Chosen. It is one more command, which `status` asks for |

## Testing between builds

A second build takes minutes. The test copies the program and rewrites its release and levels, which takes a second and needs no switch in the product.
That checks agreement and refusals, but both builds have the same messages. `NEXT_RELEASE=PATH` runs the same test against a real build.
Before a release, [a real farm of the one before is upgraded under load](upgrading-a-real-farm.md).
