+++
topic = "speed"
about = "built but not merged: a user who owns no folder makes 17 requests about lists in place of 57, and a cold start a quarter fewer lookups"
+++

# A made-up root, and names at first sight

**Four changes were built and counted, and none is merged**, since the suites were not run on them. They are 3875f373 (the root), 8e8652c2 (first sight), add2d31d (a directory's age) and 78e440f0 (search paths). The aim of 65 requests a task **was missed**.

## Counting

A temporary line logged each request. The load was `render` on 4 nodes at the peak's rate for each, on Linux 7.3, with a quick build on a busy machine. Each row is one run, and no answer was wrong.
Runs differ by a few lookups by chance, so the order of the single changes is not established. All rows have the made-up root.

| For each task | Lookups, first 1.5 s | First 4 s | All requests, over 20 s |
|---|---|---|---|
| The old timeouts | 33.0 | 26.2 | 73.3 |
| A directory's age counts on a node that is new to it | 30.3 | 23.3 | |
| A thread that misses one name in two directories shows a search path | 28.5 | 21.6 | |
| Those two | 29.2 | 22.2 | |
| Names that exist are cached at first sight, which [had gained nothing before](a-cheaper-wake.md) | 25.0 | 21.8 | |
| All three | 23.1 | 20.0 | 71.6 |
| All three, as a user who owns no folder | 22.1 | 19.4 | 89.3 |
| Unsafe: all three, and timeouts of 30 leases | 23.2 | 18.1 | 67.9 |
| Unsafe: all three, and hot directories' attributes kept for 1.5 s | 21.6 | 19.0 | 63.5 |

Of the 71.6, opens, flushes and releases are 22.9, and the work itself 15.6. Hot directories take 9.3 `GETATTR`s and 5.7 lookups, hot and new files 5.2 `GETATTR`s, the library 10.7 lookups, and the daemon itself 2.1 requests.

So only the hot directories can bring 65. Their modes would have to be cached while their times are not, and [no exact way is known](attributes-with-each-lookup.md#what-was-not-built).
Nor is one for long timeouts: on a frozen machine the supervisor is frozen too, so it cannot send any notification.

## The made-up root

The kernel [never keeps its root's access control list](access-control-lists.md). By its mailing list, that began with a change of 2026 that was sent to the stable kernels too.
So from Linux 6.18 the node mounts the one child of a made-up root. A stranger's 1,000 walks then sleep twice in place of 2,001 times.
A task asks for 16.7 lists, where the earlier count was 57. That is still a quarter more requests than the owner's, since the kernel forgets a list at each renewal.

It has costs:

- The mount table shows a bind of `/volume`, so `mount --all` asks for the mount again. The helper must then succeed, and so it also does for an explicit second `mount`, which the test of fstab had required to fail.
- The top folder's file handle changes, so NFS clients would have to mount again once.

**My mistake.** The first version still planted the decoy in the kernel's root, which cost 8 `GETATTR`s a task. Only the counts showed that. It is mended, but needs a test on real mounts.
