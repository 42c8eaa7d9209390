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
