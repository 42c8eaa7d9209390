+++
status = "limit"
class = "wrong-data"
issue = "**Before Linux 6.6, a write through `O_RDWR` can be seen on its own node before it ends**, even if it then fails. A store there to the very bytes of a write that is under way can be overwritten by it. Lock what several programs change."
no_test_yet = "It needs a write that fails, or a store to its bytes, within microseconds of its copy. No seed of the simulator has shown it."
+++

# A cached write shows early

The kernel [copies a write into its cache](../writing-through-the-cache.md) before it sends the request, and we cannot keep that node's programs from a valid page. By reading, three things follow.

- They can see bytes whose write then fails, as on a full volume. If one has stored to that page meanwhile, the bytes may stay.
- A page that is filled during a long write may lack the copy, so it is recalled before the write lands. A store to the written bytes is then overwritten, even if its program had seen the write.
- A writer that gets no processor for 2.5 s loses the file's lock. If one of its pages has been filled, the write fails with `EIO`.
