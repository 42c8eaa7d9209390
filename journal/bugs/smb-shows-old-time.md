+++
status = "fixed"
+++

# SMB gives an open file's old time

Found by an independent tester of the gateways.

## How it shows

One workstation has a frame open for reading. Another node rewrites it in place and syncs it. Five seconds later a new connection reads the new bytes, but a listing and a query of the file both give the old time.
`stat` on the gateway is right. So a program that reloads or copies by size and time misses the change.

It takes no fault, and showed in 4 of 4 runs with the settings of release 0.6.0. With the frame not open it showed in 0 of 3. It breaks P163, and the manual's claim that the servers' own caches are off.

## The cause

Samba 4.17 seems to note the time at a file's first open, and to answer from that until its last close. It did the same on a local disk, in one run.

## What was tried

| Option | Result |
|---|---|
| Samba 4.22 | The same |
| `smbd search ask sharemode = no` | Listings are right. It is in the manual |
| `smbd getinfo ask sharemode = no` too | An open's answer is right, but a query gives 1970, which is worse. Dropped |

So a query and an open still give the old time.

## The fix

Samba 4.23 no longer remembers the time, and `gateway` refuses any earlier one. So SMB needs Debian 13's backports.

## The test

[`smb-shows-old-time`](../../tests/bugs/wrong/smb-shows-old-time.py) and [`smb-open-gives-old-time`](../../tests/bugs/wrong/smb-open-gives-old-time.py) showed it with 4.22, and pass with 4.25. [`gateway-starts-unsafely`](../../tests/bugs/users/gateway-starts-unsafely.py) checks the refusal.
