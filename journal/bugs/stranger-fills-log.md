+++
status = "fixed"
+++

# A stranger could fill the log

## How it showed

Two thousand connections to the store, each closed at once, wrote as many lines.

## The cause

Every failed handshake was logged.

## The fix

Each port logs at most ten refusals in 10 s (`net::Refusals`), and as many again for addresses that members have called from. Its next line says how many went without one.

## The test

[`stranger-fills-log`](../../tests/bugs/users/stranger-fills-log.py), and a unit test.

## The cost

By reading: during a flood, the line about a new member with a bad certificate may be left out. The count for the end of a flood appears only with the next refusal.
