+++
topic = "kernel"
+++

# Access control lists

**Conclusion.** The kernel enforces lists, and `fs::access` checks again under the lock. A stamp in the inode makes a change of lists a change of its
`Protection`, so all that [keeps modes right](late-replies-and-old-modes.md) keeps lists right too. An owner pays nothing. Everybody else pays more than we wanted.

## The problem

`mv`, `cp -a`, `tar` and `rsync` onto a volume dropped each list and kept its mask as the group's bits, so barred users were let in (`migration-widens-access`).

## The design

| Question | Choice | The other way |
|---|---|---|
| Who enforces? | The kernel too, by `FUSE_POSIX_ACL` | Without it the kernel goes by the mode: it refuses a named user unasked, and lets a barred one walk through cached names |
| How does a node know that its kernel's list is old? | 22 random bits in the inode's flags | Comparing lists needs the tree at each `stat`. A count comes round again when a crash undoes a change |
| What does `chmod` do to a list? | Nothing. The mode overrides three entries when the list is read | Rewriting it would make `chmod` touch the tree |
| When are other nodes told? | Before the call returns, as for `chown` | A recall would do for verdicts, but `getxattr` shows the kernel's copy without a look at any timeout |
| Hot directories | The sender asks the host for each list once in a deferral, and inherits in its own transaction, beside its intent | The host needs no credentials, since a change of lists ends the deferral |
| The daemon's own calls | Their questions get `EAGAIN`, so the kernel goes by the mode and keeps nothing | A true answer could wait for the lock that the call is helping to give up. "None" would be kept, and used for others |

## What it costs

Requests for each render task, with 6 nodes at 30 tasks a second, on Linux 7.3. One run each, on a crowded machine, where the other requests vary by about 5.

| The load runs as | Before | With lists | Of those, `GETXATTR` |
|---|---|---|---|
| The owner of everything, as the benchmark does | 82 | 88 | under 0.02 |
| The owner of only the top folder | | 109 | 21 |
| The owner of nothing but what it makes | 86 | 142 | 57 |

In the first row the renames were counted as 1.01 and 1.06 a task, so most of that gap is the count of tasks. Lock requests and calls to hosts did not change, since
"no list" is answered from the mount's own record.

I had guessed one question after each `GETATTR` or check of a name, which is the 21. The other 36 are all about the top folder: 1,000 cached calls of `access` slept
1,009 times, and 0 to 9 times once the caller owned it. By reading, the kernel makes that inode before the handshake, and marks it as one whose lists are never kept.

| Way out | Why not |
|---|---|
| Show the top folder with no bits for its group, so that the kernel skips the list | `stat` would lie, and the group would be shut out |
| Turn lists on when the first one is set | Only the handshake can |
| Make node 1 a made-up folder, and mount its one child | This should save the 36, and is the next thing to try. The mount table would show a bind, which `mount --all` and the daemon's own checks go by |

So it is a real trade, and a volume has a bit for it. It is on for a new volume, because the other default lets people read what was closed to them.

## What the tests found

- Seed 37 of the simulator's `lists`: while a change was being announced, its own node refused a user an open, and then let that user `chdir` by the old list. A node that does not have the inode takes no lock, so nothing
  had recalled the attributes. They are now dropped as the change takes effect, for a `chown` too.
- The test of the kernel's model against Linux showed the top folder's oddity by itself: 387 of 400 scripts differed until the model had it.

## What is left

Linux reads the mode, and then asks for the list. If the list is removed in between, it would judge by the old mode alone, so it is [given the new mode as a list](bugs/list-removal-lets-barred-user-in.md).
Whatever sends a request is checked again. The simulator's `lists` scenes keep the others' bits fixed, and the audit's moves never remove a list, so neither tries that case.
