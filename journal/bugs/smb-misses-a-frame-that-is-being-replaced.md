+++
status = "open"
class = "wrong-data"
issue = "**By SMB, an open can find no file while the farm replaces it,** as on ext4, but more often. Open it again."
races = ["smb-misses-a-frame-that-is-being-replaced"]
+++

# SMB misses a frame that is being replaced

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

A job keeps replacing a file by `rename`. About one open in 300 by SMB finds no such file. With a replacement every 2 ms, one run failed at its first open on a gateway, and at its 1,069th on ext4.

## The cause

From its behaviour, Samba opens a name in several steps, and gives up if the file loses that name between them. Each step takes longer on a gateway.

## Why it stays

No setting is known. The node could only narrow the gap, by holding the farm's renames off after each of a server's lookups.

## The test

[`smb-misses-a-frame-that-is-being-replaced`](../../tests/bugs/wrong/smb-misses-a-frame-that-is-being-replaced.py) shows it as a race, and prints how ext4 fares.
