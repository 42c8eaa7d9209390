+++
status = "fixed"
+++

# A server that release 0.6.0 once certified cannot be revoked

## How it shows

A model found it, as a tester of release 0.7.0. After it had been certified anew, and even under a new authority, `revoke` refused its name and revoked nothing.

## The cause

`Register::revoke` failed at the first entry with no serial, and nothing retired that entry.

## The fix

It revokes the serials that exist, and then says that the old key is left. An entry with no serial is stamped with the authority under which it is first seen, and is dropped under another.

## The cost

Nothing in a task.

## The test

[`certified-anew-cannot-be-revoked`](../../tests/bugs/answers/certified-anew-cannot-be-revoked.py)

A second model read the fix for ways to break it, and found none.
