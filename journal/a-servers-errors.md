+++
topic = "running"
about = "why a gateway's server is ended, and not told of a fault"
+++

# A server's errors

**Conclusion.** A gateway's mount is hard. Whoever is about to fail a call that its server would make a false answer of ends that server first. The client sees a closed connection, which it knows how to handle.

## The problem

Samba and Ganesha expect the errors of a local disk. Samba [leaves out of a listing](bugs/smb-listing-leaves-names-out-in-a-fault.md) whatever it cannot `stat`, and Ganesha [turns `ENOTCONN` into a final answer](bugs/gateways-crash-fails-nfs-calls.md).

## The options

| Option | Verdict |
|---|---|
| A hard mount alone | It turns an outage of the disk into a wait. A crash, a fencing, silent masters, a dead node's locks and damage still give errors |
| The gateway kills the server sooner | It hears of a death only when the node's last thread has gone, and the supervisor when the first has. A head start is no order |
| The node tries a failed call again for good | Reasoned only. It cannot help at a crash, and damage would hang the workstation |
| Kill whoever makes a call that fails | It would kill root's shell on the gateway too. The supervisor also fails calls whose callers it never saw |
| **End the server's process group, or one member of it** | Chosen |

## Who ends what

| When | Who | What |
|---|---|---|
| The node has died | The supervisor, or the undertaker | The whole server |
| Calls are refused for want of a lease | The supervisor | The whole server |
| The node is stopping or has failed | The node | The whole server |
| A call that a listing makes gives `EIO` | The node, in `Call::fail` | The Samba process that made it, and so one connection |

Ganesha passes an `EIO` on as an error, which is a true answer, so it is left alone for that.

A thread with `SIGKILL` pending never returns from its call, so nobody waits for the server to go.
The server starts after the node, so its group's number is passed in a file. The gateway [and the server's processes](bugs/smb-listing-is-short-when-gateway-is-killed.md) keep that locked while the number is the server's, and each start makes a new one. So a supervisor that lingers cannot kill a successor's server, or a stranger.

**Wrong guess:** I expected a plain kill of the node beside three listers to show the short listing on 0.7.0. In two runs it did not, since the gateway killed Samba in time. With the gateway paused it showed in two of two, so the tests pause it.

## The cost

No event is added to any call. A workstation waits through an outage where it got errors after 25 s. A connection that is ended loses its locks, as when it drops for any other reason.
