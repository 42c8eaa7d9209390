+++
topic = "kernel"
+++

# Recalling names from the kernel

**The problem.** Removing a name from the kernel's cache needs the directory's kernel lock, and a local
create that holds it may be waiting for the glock that we are giving up. Then only the timeout helps, and
every node waits for it. (So it was at first: see "Names that lapse" below.) Attributes are easy: their notification takes no such lock.

**Remove or expire?** Removing a name detaches what lies beneath it. With removal, a directory that was
merely open showed as deleted once another node created a file beside it
(`a_recall_leaves_a_directory_in_use_attached` fails), and a working directory would do the same. So names
are expired (cfb23f7).

**But expiry loses a race.** The kernel installs our reply when the calling thread next runs, which can be
after the expiry. No fixed delay is both short and safe on a busy machine, so a recall waits until each
recent caller has provably run: it has sent another request, or `/proc` shows it asleep or using time.
Without this, `a_file_that_is_being_replaced_is_never_missing_or_old` read an old file in 1 run of 3. The
wait ends after a second regardless: see below.

**A wrong guess.** At first a thread in uninterruptible sleep counted as "may still be in the call". That
is also how threads queue for a directory, behind the very create that waits for us, so such recalls took
the full second. The longest wait in `hotdir` on 8 nodes was 1,149 ms; after b3e3b35 it was 78 ms (one run
each, at loads of 345 and 134).

**Names earn their timeouts.** A name is cached for four times as long as it has been in use, within the
lease. The name of a file that is about to be created is asked for once, gets nothing, and so never holds
up a recall. Reasoned, not measured against full timeouts.

**`ESTALE`.** The inode that a lookup found may be gone by the next request. The kernel starts over only
once, so on that second round we hold open what the thread looks up. In 12 s of replacing, unlinking,
opening and listing the same names from four nodes, no caller saw it. No test yet fails without the hold.
That was too gentle a trial: see [names-that-change-during-a-call.md](names-that-change-during-a-call.md).

**A starved caller.** A thread that ran only after that second installed an old name, with a fresh timeout.
`a_lookup_that_is_starved_past_a_recall_leaves_no_old_name` showed it, with a real-time thread as the hog.
Three cures were rejected by reasoning. Waiting for good lets one starved program get its node fenced.
Removing the name, or starting a new epoch, is safe against a late reply but detaches mounts, and the
first can block. What was built: the lock goes, and the directory is *guarded*. Each walk checks the
directory's permissions before it looks at a name, so holding back that answer holds back every use of the
name, on this node only, until the thread has run and the name is expired. Callers that we cannot see in
`/proc` used to get 50 ms on trust, and are now [refused](bugs/outsiders-are-refused.md).

**A rename into a hot directory.** A rename carries the kernel's entry, with its timeout, into another
directory. We expire it as the rename returns, but that queues for the directory's kernel lock, and a hot
directory is never recalled. `a_name_that_is_renamed_into_a_hot_directory_is_not_left_cached` saw the old
name. A guard would close this too, but a local create that holds the kernel lock would wait for the guard,
and the guard for it, until the timeout: too dear for every such rename (reasoned, not measured). Instead
the expiry is tied to the *renamed inode's* recall. Nobody can change the name without that inode's lock,
so only a node that really wants it waits.

**A change made here.** The kernel amends its own names only when the thread that changed them next runs, and
another node that only reads the directory recalls nothing. So this node could find a name that the other had
seen go. It was suspected by reading, after the same gap in attributes (3b2ba6e), and a test with a starved thread
then showed it. Two relatives: a change that takes effect and then fails with `EIO`, which the audit had met, and a
rename into a hot directory, which shows there before it is answered. All three now guard the directory, if the
name is cached. Waiting for the thread in the demote was rejected by reasoning: it slows every handoff, and a hot
directory has no demote. The guard costs nothing unless another thread walks through before the name runs out.

**Names that lapse.** At low rates each new frame stalled every node for up to a second: a node that wanted to create it too held
the kernel lock, and so waited out its names. Now the glock goes at once, and the directory's attributes are withheld until the names
have expired. The catch is that the holder of the kernel lock asks for those attributes too, and looks just like a walk. Rejected by
reasoning: `ESTALE` to make it start over (`fstat` does not), a new epoch (it detaches mounts), and reading its stack from `/proc`.
What was built: if the expiry takes over 2 ms, each lapsed name is checked against the directory, and the caller goes on if all are
still right. So only a name that really changed makes anyone wait, and only on this node. Over 1,024 names are
[not checked](bugs/busy-threads-fence-node.md), and the caller waits for their expiry. One run each, on a busy machine:

| | Before | After |
|---|---|---|
| `bench render`, 8 nodes at 30 tasks a second: p99 and longest | 475 and 731 ms | 126 and 176 ms |
| Four nodes polling a name that is renamed every 5 s while all create beside it: longest rename, lookup, create | 840, 830, 890 ms | 20, 30, 340 ms |

**Missing names that outlast the lease** rest on the same means, since the directory's attributes still end with it. They get 15 s,
which is then the worst local wait. To keep that rare, only a directory in which 16 missing names have been asked for again gives it,
and a local change ends it. [fewer-requests-for-each-task.md](fewer-requests-for-each-task.md) has the gain.

**An old owner.** Reading the kernel for the above showed that `chmod`, `chown` and `utimes` are judged without renewing the attributes.
On real mounts, a user could indeed `chmod` a file that another node had just taken from them. The mount now checks again. The
converse, `EPERM` for the new owner, never reaches us. [checking-permissions-again.md](checking-permissions-again.md) has since dealt with both.
