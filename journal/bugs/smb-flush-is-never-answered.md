+++
status = "fixed"
+++

# An SMB flush of a lost write is never answered

Found by an independent tester of the gateways.

## How it shows

A workstation writes to a scene through a gateway with [the manual's earlier settings](../../docs/gateways.md). The gateway is fenced and rejoins, and the write is lost.
The workstation's flush gets no answer in 35 s, so it never hears of the loss. `smbd` is idle meanwhile, and the connection stays open. That breaks P13 and P48.

| Case | The flush | Runs |
|---|---|---|
| As above | No answer | 3 of 3, and twice with the `smbprotocol` client |
| With `aio max threads = 0` | No answer | 1 of 1 |
| Without `vfs objects = streams_xattr` | `STATUS_IO_DEVICE_ERROR` | 9 of 9 flushes |
| With no fencing (`CONTROL=1`) | Succeeds | 9 of 9 flushes |

## The cause

With `streams_xattr`, Samba drops a flush whose `fsync` has failed. The module passes on `errno`, and not the worker's error. The source of 4.22 still does.

## The fix

The module is out of the manual. So clients have no named streams, and those that they stored remain only as extended attributes. `streams_depot` has not been tried.

## The test

[`smb-flush-is-never-answered`](../../tests/bugs/hangs/smb-flush-is-never-answered.py). `STREAMS=1` puts the module back.
Samba's writes [are now committed](smb-change-is-undone.md), so the script's write can no longer be lost, and it should pass with the module too.
It therefore also demands that the manual does not have it.
