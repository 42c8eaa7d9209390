+++
status = "open"
class = "false-errors"
issue = "**`revoke` succeeds but leaves the machine's locks**, on a farm with no fence agent or watchdog. Turn it off, and run `fence --is-off`."
scripts = ["revoke-leaves-locks-and-says-done"]
+++

# `revoke` succeeds but leaves the machine's locks

## How it shows

A model, as a tester of 0.7.0, found it.

On a farm with no fence agent or watchdog, `revoke` of a mounted machine says "it is fenced" and exits with 0. But its locks never move, and calls that need them give EIO.

The machine is healthy and reachable, and has emptied its caches. After `glockworks fence` it would give its proof by joining again, which it now never can.
Only `glockworks fence NAME --is-off` ends the wait, and neither `revoke` nor docs/security.md speaks of it. `status` advises first to "let it join again".
Right: `revoke` works while the farm runs, and if anything is left to do, it says so and fails (P325, P326).
It takes plain use. With CONTROL=1 the machine is fenced in place of revoked. The known issue locks-wait-for-operator has only machines that are off, frozen or cut off.

## The cause

`run` in cli/src/revoke/mod.rs waits for the servers' refusals, and never looks whether the machine's members have left the view.

## What was tried

Nothing yet.

## The test

[`revoke-leaves-locks-and-says-done`](../../tests/bugs/answers/revoke-leaves-locks-and-says-done.py) is expected to fail.
