+++
status = "fixed"
+++

# On a crowded machine, `status` took ten seconds or gave up

## How it showed

`a_second_master_dies_while_the_first_ones_locks_are_rebuilt` failed once, while two runs of the audit shared its eight cores. The masters rebuilt for 6.5 s, as the test wants. But its first `status` took 10 s, and reported what came after.
In a whole run at a load of 580, `upgrade-is-misdiagnosed` failed because `status` said that the machine was too busy.

## The cause

A `status` that stands still [asks again](stalled-status-blames-cluster.md), up to four times. It ran at ordinary priority, beside 95 clients that have the daemons'. That it asked again in the first test is inferred, since it prints only its last attempt.

## The fix

It takes the daemons' priority, as [`grow`](starved-grow-is-fenced.md) does. [`starved-status-is-late`](../../tests/bugs/answers/starved-status-is-late.py) compares the two, and failed without the fix.

The gain is modest. Beside 90 busy clients on eight cores, it was run about 40 times at each priority, in turn. The median was 0.3 s for both. Six runs took 0.7 s or more at ordinary priority, and two at the daemons'.
With three more clusters on those cores, priority was no help: the runs took 6 and 5 s without it, and 7 and 25 s with it.

## What is left

Priority counts only within a session or a control group, and needs the privilege. On a machine that is overloaded several times over, both tests can still fail.
