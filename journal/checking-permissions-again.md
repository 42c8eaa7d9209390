+++
topic = "kernel"
+++

# Checking permissions again

**Conclusion.** The kernel goes on checking permissions, and three things make its verdicts right across nodes.

1. `fs` applies every rule again, under the lock that covers the call (`fs/src/access`).
2. When a mode or an owner has changed, the `stat` that the kernel sends before it judges waits until we have *seen* the kernel
   keep the new ones (`mount/src/cache/installs.rs`). That covers the verdicts which never lead to a request.
3. A change of owners is announced to every node before it returns, because for `chmod`, `chown` and `utimes` the kernel does not
   even ask.

## The problem

Trials from outside at 49bafaa had a user read a file 3 s after `chmod 600`, make root's file 4777 from a user namespace, and replace
root's files in a sticky directory. The mount had three separate special cases for this, and each knew only some of the rules.
No test saw the rest, because every test changed a permission and then *waited* before the user tried it.

`real/permissions.rs` tries it during the change instead, and all six of its parts fail at 49bafaa. It showed more than the trials had:

| At 49bafaa | Why |
|---|---|
| A create, `mkdir`, link, rename, unlink or truncate took effect after root's `chmod` or `chown` had returned | The kernel had judged it, and it was waiting for the cluster lock |
| `open` succeeded at mode 700 | The kernel drops a reply that a recall has overtaken, and judges by what it had |
| `access`, a search and opening a FIFO gave `EACCES` at mode 755 | The same, the other way round |
| `chmod g+s` kept the bit for a group that the user is not in | It went by the file's old group. This was a suspicion, and it was right |

The other suspicion was right too, by reading: an `O_CREAT` that lost a race opened the winner's file, and the kernel, which takes
such a file to be new, did not apply `fs.protected_regular`. `Credentials::may_reuse` does. That setting belongs to the whole
machine, so only a unit test covers it.

## Options

**Turn the kernel's checks off, and do them all ourselves.** That would end every wrong refusal at once. But the kernel would then
check nothing when it walks through a cached name, opens a FIFO or connects to a socket, and none of those sends a request. Names could
be cached only in directories that everybody may search, and a studio's are mostly 2770. Rejected by reading.

**Send the credentials to a hot inode's host.** Not needed. No host changes owners or permissions, so the sender's deferred lock
already keeps them still, and the one description that it keeps for the deferral is enough. A hot call costs no extra round trip.

**Read `/proc` for every call**, to get the supplementary groups. In a studio nearly every verdict depends on them, so that would
be a thread switch and a few file reads for each lookup. Instead the mount remembers what it has shown the kernel of each inode. If that has
only ever been one mode and owner, and the inode still has them under the lock, the kernel's verdict was right. `/proc` is read only
for an inode that has changed, and then only if the user and the primary group do not decide.

**Trust the kernel again once a change is 30 s old.** This would spare those reads too. But an unlink is judged before the kernel takes the
victim's lock, and a user can keep that lock for as long as they like, with a `write` whose buffer faults. Rejected.

**Count capabilities only in our own user namespace.** Too strict: root in a rootless container may rightly `chmod` and `chown` the files
of the ids that are mapped into it. The rules use the maps, as Linux does.

**For the new owner's `EPERM`,** [outside-suites.md](outside-suites.md) concluded that nothing could be done, since no notification
carries an owner. A `stat` of our own does. The cost is one message to every node for each `chown` of a file that some other node may
have seen; a file that has never left its maker, as under `tar` or `cp -a`, costs none.

## What is left

- Two more gaps were listed here: an announcement that waited only 3 s, and a late reply that could undo an install. The second was
  much wider than the microseconds that I had guessed. [Both have been closed](late-replies-and-old-modes.md).

pjdfstest passes as before: 8,798 checks.

## What it costs

One run each, with four nodes on a machine whose load was 60 on 32 cores, so only large differences mean anything.

| µs | 49bafaa | Now |
|---|---|---|
| A group member's lookup, in a directory that has not changed | 95 | 39 |
| The same, in one whose mode has changed while this kernel had it | 103 | 350 |
| `chown` of a file that no other node has seen | 166 | 228 |
| `chown` of a file that three other nodes have cached | 2,105 | 5,649 |

Beside four writers on the asking node, `access` was wrong after 39 of 200 remote `chmod`s at 49bafaa, and is now after none. Its longest wait
went from 25 to 45 ms.
