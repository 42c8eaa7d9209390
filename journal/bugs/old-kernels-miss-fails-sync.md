+++
status = "open"
class = "false-errors"
issue = "**A sync or a `close` of a mapped file can give `EIO` though nothing is lost**, before Linux 6.16, if a page is stored to, written back and dropped just after its fault. The main job meets it now and then, and other nodes' syncs of that file then fail too. Check the file and sync again, or use Linux 6.18."
races = ["sharing/6.12"]
guests = ["missed-page-when-traced/6.12"]
+++

# A missed page fails syncs, though it was not pinned

If a page has gone [before its catch](old-kernels-miss-a-page.md), nothing shows whether it was pinned. So the sync fails, though an ordinary store is safe in the kernel's copy.

## It shows in plain use

With the detention, `guest/sharing/6.12` met it in 2 of 9 runs of a release build, both at the main job's first tasks. The loss is recorded in the inode, so every node's `msync` failed.
One of two more guests met it on 0.6.0, again in a new cluster's first task: one node missed one page, and all six processes got `EIO`.

A quick build that logged each miss met none in about 80 short runs of that job, so the cause is not traced. It did show that after a refused wide fill, the old catcher goes on looking for pages beside the new one.

## The tests

`guest/missed-page-when-traced` shows it every time, with a debugger. `guest/sharing/6.12` is listed as a race. A step is excused only for an `EIO` with a new miss in the log, and no wrong, hung or missed task. Its later steps still run.
