+++
status = "fixed"
+++

# A replay that put an old page over another node's

## How it showed

One node punched part of a page, and another then overwrote the file and synced it. When the first crashed, the replay of its journal put the punched page back.

## The cause

A small commit copies its data into its record, and only the next record cancels the copy. A demote writes such a record only if the journal has
some of the inode's metadata, and the edge of a punch changes none. So the lock left while the copy was live.

## The fix

`Transaction::finish` counts the inode as changed in every transaction that writes its data, whoever the caller is.

## The test

`a_replay_does_not_put_a_punched_page_back_over_another_nodes` in the simulator's scripts, and `tests/bugs/lost/punch-replayed-over-others.py`.

## The cost

By reading: one more record when the lock leaves after such a punch. Every other write changed its inode's times already.
