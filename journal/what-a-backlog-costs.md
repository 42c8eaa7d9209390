+++
topic = "fencing"
about = "kills at the peak; a late task costs no more; one new host for all of a stalled one's callers"
+++

# What a backlog costs

**My wrong guess** was that a task costs more when it is late, since `score` gave 15 to 20 ms after the store's death, and 12 without. That divides a whole run's time by the tasks that ended.
Counted by seconds, with 96 nodes on 32 cores, 2,000 tasks/s, and the store killed for 2 s (one run each, by the probe in cc5c96b9):

| | ms a task before | In the backlog | Tasks/s then | Longest task, s | Missed |
|---|---|---|---|---|---|
| Guided, on a machine long in use | 10.6 to 10.9 | 9.1 to 9.4 | 3,250 | 7.2 | 0 |
| Unguided, a new machine's second run | 13.3 to 13.5 | 12.9 to 15.4 | 2,020 to 2,440 | 10.9 | 1,039 |
| Its first run, which was behind before the fault | 17.3 to 18.1 | 15.7 to 17.6 | 1,750 to 1,960 | 18.0 | 6,675 |

Callbacks, calls to hosts and the reliever's time hardly change. The second run's rise is led by copies and cleared pages, so it may be [untouched memory](carrying-the-peak.md).
The longest tasks are of processes that had several due in the outage, and do them in turn. **So the 4 s is missed**, and only spare processors would shorten it.

On the first machine, in one run, the longest task was 0.15 s for a killed master, 0.14 for a node and 0.43 for the busiest host. With that host frozen, work stood still for about 5 s, and the longest task on a healthy node took 10.1.
Unguided on the new machine, a run with a killed node had one of 4.0 s.

## One thing did cost more when late (c67eadc8)

After a stall of 6 s, every caller of a host queued for its lock, and each then had to take a turn as host. Now the master dismisses the others when one is granted it (`Wait::ToOust`).
A call that has ousted three hosts queues as before. A timeout on the wait was not built, since it would lose its place and poll the master.

| | Before | After |
|---|---|---|
| Of 40 simulated callers, those called back after a stall of 10 s | 40 | At most 4 |
| [The crowded farm's seed](bugs/crowded-farm-stays-jammed.md) on 48 nodes, once each: healthy nodes' calls that the store's freeze failed | 29 | 0 |
| Its longest wait, s | 24.9 | 16.4 |
| Grants of host locks | 1,893 | 1,210 |
