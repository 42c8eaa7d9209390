+++
topic = "files"
+++

# Searching a full volume

**The problem.** The audit's `exhaustion` run under bounce (dacab82) got a healthy node fenced. Its log
showed one dirty mapped page after another failing with `ENOSPC`, 0.3 to 1 s apart, inside one demote.
Each page searched every group, waited for the reaper and searched again, and each search queued behind
those of the node's other callers. `many_stores_to_holes_do_not_hold_up_a_demote` got a node fenced under
deferral too: there the host does the searching.

**Options**, the first two reasoned about only.

1. *Fail every caller for a fixed time after a failed search.* A write just after a delete would fail.
2. *Forget the failure at each delete on this node.* A busy node deletes all the time, so each page would
   search again.
3. *Search once for each recall* (37fbd23). Exact, and it passed its script, but an `msync` is no recall,
   and still searched for each page.
4. *Only pages of mappings trust a failure, and only for as long again as it took.* A local delete earns
   one more search; if that fails too, further deletes do not, for that long. Built.

Every other call still gets a search that began after it did. Callers that were queued before one began
now share it, and so do the writes in one batch at a host.

**The price.** A store to a hole can fail although another node made room up to one search ago. A search
could already miss such room, by having passed the group.

**A wrong guess.** At first any two failures in a row made the node ignore deletes. Filling a volume ends
with two, so `a_store_finds_the_room_that_a_delete_has_just_made` failed.

**Afterwards.** The same audit run passed at 9f3dd10, under bounce and under deferral, once each.

## The second design: count first, and never wait behind a lock

**The problem.** With 8 nodes on 256 GB, the audit's `fill-volume` still failed 3 runs in 6 (`soak-runs.md`). The
records showed nearly every failing call taking 3 s and a bit, and longer waits as multiples of that.

- The reaper dealt with orphans before it cleared anything, and waited up to 26 s for each orphan's lock. That
  lock was often held by a call that was waiting, for 3 s, for a reaper. So a deleted filler's space could stay
  away for as long as such calls kept coming. This cause is by reading; a script now shows it.
- A failing search read all 2,700 group headers three times before the reaper, and three times after. At 40 TB
  that would be 2.6 million reads for one `ENOSPC`.
- The kernel queued other calls behind those, which made the waits of 37 and 53 s. The timeouts then started the
  3 s of short deadlines, which gave the `EIO`s.

**Options for the search**, the first two reasoned about only.

1. *A "full" bit for each group in the group map.* Exact, but every delete into a full group must first change a
   sector that all nodes share, and a crash must not leave the bit wrongly set.
2. *Remember the last complete pass.* The first is still as long, on each of 96 nodes.
3. *Ask the slots' counters, then look in evenly spread places.* Built (`space/survey.rs`). If a part *p* of the
   volume is free, at least that part of the groups has room, so about 1/*p* looks find one, whatever the size.
   Below 1/512 it gives up after 256 looks, and the groups in which each slot last freed something.

**The price.** On a volume over about 100 GiB, a call can get `ENOSPC` while up to 0.2% is free in scraps.

**The reaper** now gives each orphan a task, and goes on clearing when none has ended for 100 ms. A caller waits for
it only until there is room for one transaction, and searches again only if something was freed.

**Afterwards.** The three seeds passed, with three fills each in the time that two had taken.
