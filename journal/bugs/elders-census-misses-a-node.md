+++
status = "fixed"
+++

# `statfs` left out a healthy node that the elder could not reach

No release had either fault. Both came with [the elder's census](../telling-only-those-who-know.md#statfs), and were found by reading.

## How it showed

While the link between the elder and one node was newly cut, `statfs` on every other node left out what that node had just written. Their own links to it were sound.

Also, a node that had once taken its own census never asked the elder again. So after one pause of the elder, the farm was back to a call for each pair of nodes.

## The cause

A node took the elder's answer as complete. And it took the elder for silent while its last question to it was on record, even if that had been answered.

## The fix

A node asks for itself each node that is missing from the elder's answer. So the first `statfs` after a node has stopped can take 2 s in a large farm: the elder's second, and its own.
The elder is silent only while a question is unanswered.

## The tests

`a_node_that_the_elder_cannot_reach_is_counted_all_the_same` and `a_node_that_had_to_take_its_own_census_goes_back_to_the_elder`, in the simulator's `audiences.rs`.
