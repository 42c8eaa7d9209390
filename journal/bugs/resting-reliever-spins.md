+++
status = "fixed"
+++

# The search for starved threads spent its rests in a busy loop

[Resting between searches](crowded-machine-collapses.md) caused this bug.

## How it showed

It was found by reading. On a machine with more nodes than processors, while a daemon's event loop was held up, its `reliever` thread made about 170,000 reads of `/proc` a second.

## The cause

While the event loop is silent, one round follows another at once. Only the search's own wait of 100 ms had paced them, and a round that rests has no search.

## The fix

Such a round sleeps for as long.

## The test

[`resting-reliever-spins`](../../tests/bugs/stuck/resting-reliever-spins.py).

## The cost

None.
