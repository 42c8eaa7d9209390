+++
status = "fixed"
+++

# A rename gave `ESTALE` beside a starved thread's old lookup

## How it showed

In one seed of the simulator's `moves`. A thread looked up a directory, and got no processor for over a second. Another node moved that directory away. A rename onto the freed name started over, and then gave `ESTALE`.

## The cause

A straggler's answer is recorded afresh when it runs, so the name seemed to be cached as that directory again. The second pass took that for something which the kernel might believe, found the name missing, and asked to start over once more.

## The fix

A second pass that has looked a name up in a frozen directory goes by that answer alone.

## The test

Only that seed, which passed with the fix and no other change. There is no story yet.
