+++
topic = "running"
about = "why each is committed before its reply, and how the node knows the server"
+++

# An NFS or SMB server's changes

An NFS server counts on dying with its disk's cache. It syncs no change of names, and its clients send their writes again only when it has restarted.
A fencing loses a node's unsynced changes and leaves its programs alive. So [renames were undone](bugs/nfs-rename-is-undone.md), [COMMITs hid lost writes](bugs/nfs-commit-hides-lost-writes.md), and [a shared descriptor stayed broken](bugs/fenced-gateway-fails-file-for-good.md).
Samba [syncs no change of names either](bugs/smb-change-is-undone.md), and is treated alike.

| Option | Verdict |
|---|---|
| Kill the server when a change is lost | It cures writes, since the verifier changes. A rename that was answered is still undone. Not built |
| Commit at the `stat` that Ganesha makes after each change | Ganesha answers its client even if that `stat` fails. Not built |
| Hold the reply back in `mount` until a commit | A reply must be sent while its locks are held, or the kernel caches what is old. Not built |
| **Commit inside the call, under its locks** | Chosen. `Calls::commit_for` does it for names and attributes, and a write is treated as `O_DSYNC` |

The node must know whose calls these are.

| Option | Verdict |
|---|---|
| A mount option | A gateway that lacks it loses data in silence, and every other program there would pay |
| **A private mount, which `glockworks gateway` makes** | Chosen since 0.7.0: see [one writing side](one-writing-side.md#whose-call-it-is) |
| Whoever calls `open_by_handle_at` | The kernel sends nothing for that if it has the inode |
| The process's name, `ganesha.nfsd`, `nfsd`, `smbd` or `smbd[ADDRESS]` | Chosen at first. It was read once a second for each thread that changes, locks or lists anything. A thread that cannot be seen counts as a server, and a program that takes the name gains no right |

A server on an ordinary mount is not recognised. The kernel's own has not been run.
