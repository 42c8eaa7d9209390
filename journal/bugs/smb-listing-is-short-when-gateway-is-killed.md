+++
status = "fixed"
+++

# An SMB listing was short when the gateway's own process was killed

## How it showed

A model, as a tester, found it. It killed `glockworks gateway` beside three listers. In 5 of 6 rounds a listing ended with no error, and had from 49 to 1,143 of 1,500 frames. Release 0.7.0 does the same.

## The cause

The node [ends the server before it refuses a call](../a-servers-errors.md), but only while a lock vouches for the number of the server's group. The gateway alone held that lock.
Its death ends Samba's first process and tells the node to stop. The processes that serve connections lived on, and got `ENOTCONN`.

## The fix

The server's processes inherit the lock, through a descriptor that cannot write. A group's number is nobody else's while a member lives. A gateway that stops in order unlocks it for all.

**Wrong guess:** the first script let each lister finish once before the kill, and showed nothing. With the frames cached, a listing makes few requests.

## The cost

Nothing.

## The test

[`smb-listing-is-short-when-gateway-is-killed`](../../tests/bugs/wrong/smb-listing-is-short-when-gateway-is-killed.py). It showed in 3 of 3 runs without the fix.
