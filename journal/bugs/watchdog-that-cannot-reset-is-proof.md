+++
status = "fixed"
+++

# A watchdog that would reset nothing counted as proof

## How it showed

A model found it, as a tester of 0.7.0, by reading. The script then showed it with a mock device. No real one was tried.

## The cause

The device was asked only for its timeout. Some only raise an alarm, and some stop at any close, as when the feeder is killed. IPMI's driver can be loaded with no action. It also has no folder among the watchdogs, so its `nowayout` was missed.

## The fix

The device is asked for its abilities, and those three kinds are stopped and refused. IPMI's `nowayout` is read for `/dev/watchdog`, which has no test. A guest that can be paused is still the operator's to leave out. It adds nothing to a task's events.

A second model attacked it with what Linux's drivers declare. IPMI's declares no options, though it stops only if told, so the first fix refused every IPMI watchdog, and such a machine could not mount. The mock had declared what the fix expected. IPMI's is now judged by its action alone, and the script has both kinds.

## The test

[`watchdog-that-cannot-reset-is-proof`](../../tests/bugs/lost/watchdog-that-cannot-reset-is-proof.py).
