+++
topic = "kernel"
+++

# Recalling pages from the kernel

**The problem.** A notification blocks on a page whose read we have not answered, and that read may be
waiting for the very lock that is being given up. Earlier experiments had shown the way out: such a read
proves that the kernel has no copy. They notified one page at a time, which would take a quarter of a
million system calls for a clean file of 1 GiB.

**Chosen** (cfb23f7). A recall is one notification for the whole span, gaps included, less the pages with
unanswered reads. A read that lands in a span cuts it in two, and both halves are sent again. Since
notifying too much is harmless, the record may be coarse: two sets of runs for each file. Recalls of
neighbouring pages in one turn of the loop share a notification (0a0aef7). One page at a time was not
built here.

**A size that `stat` has shown may not be the kernel's.** It drops the attributes in a reply if anything
touched the inode since it asked, yet shows them to the caller. In the main job, that would be a process
that sees a full frame, skips the truncate, and gets `SIGBUS`. We found this by reading, not by failing.
The only notification that raises the size stores a byte, which could overwrite a dirty one or make a
page valid behind our back. So we offer a byte at an unreadable address: the size rises, and the copy
fails. With this switched off, `a_size_that_stat_has_shown_can_be_read` failed 3 runs of 3. It leans on
the order of two steps in the kernel, and that test is what will tell us if the order changes.

**A last page that has grown.** The audit (`pauses`, seed 765888272) read zeros through a mapping, 16 ms after another node had
stored there. That node had lengthened the file within its last page. We gave the reader the whole page, but its kernel still had the
old size, and writeback clears a page beyond the size. A second writeback would have put the zeros on the disk.
`a_mapped_last_page_keeps_what_another_node_has_added_to_it` showed it every time. Now the size is raised before a writable page that
reaches past it is handed out. That notification then blocks on the very page, so we wait only until `/proc` shows it blocked. Raising
the size after the reply was rejected by reasoning: it would race with the store and `msync` that follow most faults.

**Threads: a wrong guess.** The first pool was tokio's, with a thread for every notification that found
none idle. We had reasoned that at most about one would block for each waiting process. But one that
waits for a processor looks just like one that is blocked; see `the-supervisor.md` for the result. The
pool now grows past eight only while its queue stands still.

**Dirty pages are the daemon's memory.** The kernel may hand over all of them at once. In the audit's
memory scenario, with a budget of 64 MiB, daemons peaked at 66 to 71 MiB with the kernel limited to an
eighth of it. With a sixteenth (2206b64, and other changes in between) the same seed passed.

**Old kernels.** Before 6.16 a notification does not wait for writeback under way, so [the node does](waiting-for-copies.md).

**One load, two pages.** On slow emulated machines, copying 8 KiB out of a mapping took 34 faults and 67 s while another node kept
rewriting it. A load that crosses a page's edge needs both pages at once, and each was recalled before the other came. A longer
hold on the page cannot help where one lock covers the inode, since the second fault queues behind the demote. Keeping the second
page's bytes ready would need its own invalidation. Both were rejected by reasoning. Instead, when faults go back and forth between
neighbours, the node takes both locks, and keeps them until the second fault is served (`fs::data::straddles`). With a reader at low
priority on its daemon's core, the most sleeps in one load were 63 before, and 29 with the first version. That one did nothing if the
node still had the upper page when the lower one faulted, and a read-only page could also go before its thread had run. With both mended it was 3, in two runs.
That version waited up to a second for the second fault, on the evidence of one alternation. The simulator (`files` seed 1392 at 3745da8) showed threads that
merely shared two pages keeping them that long in vain. Now it takes three alternations, each within 250 ms of the last answer, and the wait is twice what the
second fault took last time. The most sleeps in one load were then 13, and next to that 4.
With this switched off, the real test still passed 8 of 10 runs, since a quick thread seldom loses many races in a row. So a script of the simulator (`contention`) has a thread
that waits 100 ms between its faults, and loses every race unless the pages are kept for it.
