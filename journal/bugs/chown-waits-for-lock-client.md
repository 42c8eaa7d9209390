+++
status = "fixed"
+++

# `chown` waited for a member that served no calls

## How it showed

While `bench locks` ran, a `chown` gave `EIO` after 25 s. By reading, it would have waited for `grow` too.

## The cause

A change of owner is announced to every member with a slot, and a call waits until its member has a handler. Those two never set one.

## The fix

They answer every call with nothing.

## The test

`tests/bugs/wrong/chown-waits-for-lock-client.py`.

## The cost

None.
