+++
topic = "fencing"
+++

# Finding a lost lock's holders exactly

## The problem

[A lost lock ends its holder](a-lost-lock-ends-its-holder.md), but `/proc` does not show which description a descriptor is. The first rule guessed, by who had opened each handle and by descent.
It [spared holders](bugs/holder-is-taken-for-reader.md) and [killed readers](bugs/reader-is-taken-for-holder.md). We took that for a matter of orphans, until [the script from `man flock`](bugs/self-locking-script-outlives-lock.md) escaped with its whole family alive.
And [any child of `subprocess.run`](bugs/holders-child-overwrites-next-holder.md) went on by design.

## Descriptors

| Option | Result |
|---|---|
| Mend the guess | Each earlier repair had brought a new escape. Not tried again |
| Kill all who have the file in that mode | Safe. It kills 8 of the test's 20 bystanders, and is kept for when nothing better is known |
| `kcmp` with the taker's own descriptor | The taker has often ended, as `flock 9` does. Not built |
| Keep a copy of the descriptor | The description would never be released, nor its lock. Not built |
| **Put a copy into an epoll set, and close it** | The entry keeps nothing open, and `kcmp` compares any descriptor with it, on a dead mount too |

The copy is made on a worker, from the number in the caller's system call. Another thread can reuse that number meanwhile. So the copy is closed once before it is added, and the daemon fails that flush unless it names the handle that is being locked.

A probe had suggested one set for each handle, since entries are named only by the number that the copy had. But each would cost a descriptor, and would have to be sent to the supervisor.
Instead each copy is first moved to a number that no other entry has, its *tag*. So one set serves, and the supervisor and the undertaker get it as they start.

## Descendants

A holder's descendants die with it if they were born after the lock was taken, to the nearest 10 ms. That goes for every holder and not only the taker, since in `exec 9>lock; flock 9` the taker ends at once.
A taker that has [handed the description on](bugs/launchers-other-jobs-are-killed.md) keeps its later children.
An orphan counts as a child of its session's leader and of its group's. [One that has left both](bugs/detached-job-outlives-lock.md) is not found.

The first plan was to stop the family, so that none could fork between the listing and the kill. But `su` stops itself when its child stops, and nobody would wake it. So the family is killed eldest first, and the machine is listed again.
An orphan that has appeared meanwhile in a killed process's session dies too.

## Doubt

`kcmp` cannot see a mapping's description, and a look can hang. But the entry goes when its description is released. So the certain holders die first, and get a second to close their files. If the entry has gone, nobody else had it.
For that the supervisor fails a killed process's flush at once, where it holds other calls.

If the entry stays, those who have the file mapped die. So does a process that could not be examined within a second, if it took the lock or is of that user.
Being root's is not enough for that, since one lost lock of root's and a shortage of memory would then end the machine's services. Such a process is barred until it has been seen, and the node has no proof.
The search counts its own naps and not the clock, so that a paused daemon takes no look for stuck.

## When

| The node | Who kills | When |
|---|---|---|
| Learns that it is fenced | The daemon | After the purge, before it joins again |
| Is stopped | The daemon | Before it gives its locks back |
| Loses its daemon | The supervisor, or else the undertaker | During the last purge |
| Is frozen, cut off or revoked | The supervisor | Before it [gives proof](bugs/cut-off-holder-dies-late.md). If its locks can move without that, after 25 s with no lease and no word from the masters |
| Loses all three processes | The next daemon, by [marks](bugs/massacre-kills-readers.md) in place of tags | Before it mounts |

From level 15 no outage of the servers kills anybody.

## The cost

The first `flock` or description lock through each handle takes a look at its caller and two flushes. An open, a lock, an unlock and a close took a median of 805 µs, where release 0.5.0 took 438 µs.
Locking the same handle again took 353 µs, against 311 µs. Each is of 2,000 rounds on a busy machine, and the new build was not optimised in full. That first lock also writes the file's dirty pages back, as any close does.

The list in `/run` no longer has a locked file's other handles, so their opens and closes write nothing.
