+++
status = "fixed"
+++

# Ceph 18.2.0 to 18.2.4 could keep every node out

Each join parses the list of all pools. Those releases can give a pool's read score as the bare word `inf`, which is no JSON. One such pool, even a stranger's, stopped every join with `Ceph: expected value`.

Such words are now read as `null`. No such release was at hand, so [`reef-score-stops-join`](../../tests/bugs/stuck/reef-score-stops-join.py) adds the field to an older one's answer, through a preloaded library.
