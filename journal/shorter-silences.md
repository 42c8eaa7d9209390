+++
topic = "fencing"
about = "a frozen master, a third of the nodes frozen, and a host that waits for a dead node"
+++

# Shorter silences

**Conclusion.** A silent master loses its shards after 1.25 s, not 3. A silent third of the nodes is fenced like one node. A caller takes a host's late answer, where it used to sit out 2 s more.
The figures are in [what one failure costs](what-one-failure-costs.md).

## A frozen master

It cost the others 3 to 5 s, with their backlog. A pulse reported a loss only at the first beat after 1.5 s, and the limit was 3 s.

| Option | Verdict |
|---|---|
| Pulses every 0.25 s, and a limit of 1 s | A trial gave 1.6 s. It doubles what an idle node sends |
| Time the silence from the first pulse that has no answer, and report it as soon as it is 0.75 s old | Chosen. It costs no packet while all is well |

A false alarm must cost no more than a rebuild. By reading, there were three ways in which it could, or could be common.

- **The node was the late one.** Its own pause now counts for nothing, since the time runs from when it asked.
- **All masters stood still together,** as on a starved machine, and the first to run again benched the others. A master's silence now counts only from when the node last said that it had lost the judge too.
  I thought that enough, and a shift of the simulator's seeds showed that it was not. A judge that had stalled last read an old pulse which named only the others. So the count also begins anew after its own stall.
- **A member is dead or silent.** Moved shards then wait for its fencing, which can take an operator. So the limit stays 3 s meanwhile. Haste would gain nothing there.

Calls that went through a benched master now take another route at once.

`node_silence` may now be as low as 2.5 s, and the notice comes earlier to match.

## A third of the nodes

A crowd got three times as long from a quarter of the nodes upward, to protect an overloaded machine. But overload makes the other nodes falter too.
So the crowd now gets longer only if at most half of all members have been heard without a break for 3 s. A switch that cuts a third of the farm off for 8 s now has those nodes fenced, which it did not before.

To give patience only to those that still renew their leases was not built. The masters cannot read the disk, and it would not cover a switch.

Some victims also waited out a whole lease, since their notices had been posted by other nodes than their fencers. Survivors were chosen by load, which changes with each death. Each victim now goes to the next fit member by number.
That spreads the work less evenly, but needs no memory, so all masters still agree.

## A host's doubt

A healthy host that waits for a frozen node let its callers' 4 s run out. They then threw its answer away, and sat out 2 s before they ousted it.

The plan was to have the host answer `Busy`. But it cannot say that of work which is half done. The caller now simply goes on listening for those 2 s. The host's limit for changing anything is as before, and no message is new.

## Tests

[`frozen-master-is-kept`](../tests/bugs/stuck/frozen-master-is-kept.py) is new. These changed, and were [checked independently](testing-silences-and-audiences.md#the-tests-that-changed):

| Test | Change |
|---|---|
| `a_lost_master_holds_the_farm_up_until_its_shards_have_moved` | It sets the old limit of 3 s, since by default nothing lies between the report and the move |
| `a_second_survivor_is_told_to_stop_the_first` | The first survivor is member 4, not 0 |
| Two lists of refused settings | `node_silence = 4` is now allowed, so they try 2.4 and 2 |
