+++
status = "fixed"
+++

# A new limit misses the holes that are already mapped

A model found it, as a tester. [Promised room](../promising-room.md) caused most of it: 0.7.0 kept a lowered limit, by dropping the stores.

**How it showed.** A job read the holes of its frame. Then the quota was lowered to 4 MiB, and the job painted all 48 MiB. So it did if the tree's first quota was set from the job's own node, or if the frame was given there to a user with a limit.

**Cause.** Promises were called in only when somebody asked for more, and a job whose pages are all cached asks for nothing. A change of tree or owner was thought to take a file's pages away, but does so only on other nodes.

**Fix.** Whoever lowers a limit has every node call in what is promised under it. A `chown` and a quota's walk first give up the lock of a file that has promises or loans. To call in only its promises was tried first, but a first count then took the loans for allocated blocks, as it does in 0.7.0. A file's promises are charged to its newest payers.

**Cost.** One call to each node for each lowered limit. Nothing for a task.

**Test.** [The script](../../tests/bugs/wrong/new-limit-misses-mapped-holes.py).

A second model attacked the fix with a `chown` beside a mapping that was still faulting. The job stopped at the limit in 8 of 8 tries, and lost nothing.
