+++
topic = "running"
about = "calls and bytes for each user and program"
+++

# Who is hammering the storage

**The problem.** `top` showed paths and nodes, and only calls. A `find` loop had 7,341 a second and a stream of 1 MiB writes 662, and neither had a name.

A request names its user and its thread. Looking the threads up at the end of a sample would miss the short programs of a shell loop, so each is named at its first request, and again each second, since an `exec` changes the name.
A mapping's pages come from the kernel with no thread. They go to whoever opened the handle that they come through, which is the last one to have mapped the file on that node.

That work is done only while `top` is asking, or with `programs = true`. The metrics had promised to name no user or program, since their port has no TLS, so that switch is off. Its cost was not timed.
Otherwise a request costs three more additions.
