+++
status = "fixed"
+++

# Slow masters were excused

## How it showed

Two of three masters were 0.3 s late, and kept their shards, so that twenty new files took 10 s.
One master that was 80 ms late was kept for as long as the nodes were streaming.

## The cause

A node that has trouble with most masters is taken to be at fault itself, and its word counts against none of them. That held even if all nodes agreed, and the third master was sound.
And a node that streams excused a slight delay on each link, although its own traffic would have delayed all of them.

## The fix

Both now compare the masters. A master benches another that most voters grade as bad, if their links to itself are good (`Hearing::judge_masters`).
A node excuses a slight delay only while most masters' links are not good (`Masters::probe`).

## The test

`so_do_two_that_share_a_bad_switch` and `streaming_does_not_excuse_a_slight_delay_at_one_master` in the simulator, and `two-slow-masters-kept` and `slow-master-kept` in `tests/bugs/stuck`.

## The cost

One master may carry every shard while the other two are slow.

## Attempts to break it

**The fix caused a bug, which is mended.** At first one good link ended the excuse for all the others. But a master on the node's own machine is not behind the queue that the node fills.
The other two then found its links bad, and fenced it for streaming. The excuse now ends only if at least half of the links are good, which leaves too few masters to fence it.
`nor_is_it_if_one_master_is_spared_the_delay` failed without that.

By reading, masters cannot bench each other in turn, since a standby does not return while its links are worse than those of the masters that serve.

A second reading of the narrower rule found nothing new. A node that streams is again excused a slight delay on two of three masters' links.
