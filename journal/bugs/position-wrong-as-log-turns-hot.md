+++
status = "fixed"
+++

# A lone append's position was wrong just after its log had turned hot

[The recorder](../promise-checks.md) met it once in about 80,000 lone appends, with no fault near. With the masters 10 ms late for one node, half of all new logs showed it.

## How it showed

Two nodes raced to append. After both had returned, one appended alone, and its position was short by its own line of the race. The bytes were right.

## The cause

[An append that has raced](../appenders-and-the-last-of-a-race.md) leaves its kernel's size to the last of the race, and one that has not raises it itself. Host and sender each work out which it is, by whether the sender had been told of all that came before.

The sender noted what it was told with its deferral. A host can tell it before its own grant has come, and then there is no deferral to note it in. So the sender waited to be told, while the host took it to have raised the size.

## The fix

The sender also raises the size if its kernel already has all that came before. The host believes that only once the kernel has it, so the two cannot disagree that way.

## Wrong guess

The recorder blamed a crash that came 2 s later. Some 1,500 races on a quiet farm showed nothing, since the grant came in time.

## The test

[`position-wrong-as-log-turns-hot`](../../tests/bugs/wrong/position-wrong-as-log-turns-hot.py).
