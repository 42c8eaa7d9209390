+++
status = "open"
class = "hangs"
issue = "**On an overloaded Ceph, calls can wait over 10 s while an OSD catches up.** One waited 22 s. Leave Ceph's servers spare processors."
cannot_show = "It was seen once, with six OSDs on four cores of a busy machine, and `up` starts only three."
+++

# A call waited 22 s while an OSD caught up

## How it shows

`audit run ceph --seed 8 --nodes 3 --faults freeze-osd,freeze-osd,cut-osd` ran with `up` patched to start six OSDs. Everything shared four cores, on a machine that was also compiling.
An OSD had been cut off for 38 s, and took 17 s to catch up. Calls went on all the while, at under half their rate, and several took 12 to 22 s. No answer was wrong, and no client got an error.

## The cause

It is not traced. Calls had begun to slow 2 s before the cut ended, with no event in Ceph, and the machine's own disk took 0.7 s over a sync near the end. Leases were late by up to 1.9 s, so the disk was slow, and did not stop.
`up` then let each OSD recover eight placement groups at once. It now leaves Ceph's default of one, and the run has not been repeated.
