+++
status = "fixed"
+++

# A node's trial lasted for its whole life

## How it showed

A node whose link had once been bad was fenced whenever the masters restarted together, long after the link was mended.

## The cause

An incarnation that follows one with troubled links begins on trial: its gauges start out bad. That was also applied to each master
that it met later. With all masters new, it stood out as having bad links to most of them.

## The fix

`Core::follow_masters` puts a link on trial only while the node has yet to be admitted.

## The test

`a_node_whose_link_was_once_bad_outlasts_a_restart_of_all_the_masters` in the simulator, and `tests/bugs/stuck/trial-never-ends.py`.

## The cost

None.

## Attempts to break it

It was only read. A link that is still bad is graded so again within 2 s, so ending the trial hides nothing.
