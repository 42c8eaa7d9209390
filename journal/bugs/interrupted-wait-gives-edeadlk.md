+++
status = "fixed"
+++

# A wait that had been interrupted gave another process `EDEADLK`

## How it showed

A signal ended one program's wait for an `fcntl` lock. A program on another node then waited for the first one's lock, and was told of a deadlock.

## The cause

An interrupted call returns at once, so that a program can be killed while the masters are away. Until the master hears of that, it counts the wait as part of a cycle.

## The fix

A node that is told of a deadlock has every other node make a round trip to that master, which answers in order. It then asks once more, and believes the second answer.

## The test

[`interrupted-wait-gives-edeadlk`](../../tests/bugs/wrong/interrupted-wait-gives-edeadlk.py).

## The cost

By reading, only for a call that meets a deadlock: a message to every node, and one from each to the master. If a node has failed, `EDEADLK` comes once it has been marked dead. A signal still ends the wait.
