+++
status = "fixed"
+++

# An NFSv3 handle of a replaced file never went stale

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0. Another node replaced a file that a workstation had used. The old handle went on reading and writing a file with no name.

## The cause

Ganesha kept its descriptor, and so never opened the handle again.

## The fix

The manual takes Ganesha 5.9, and has it close its shared descriptors every second (`Cache_FDs`, `LRU_Run_Interval` and `Reaper_Work`). A file in use is then opened again each second.
[That second remains](ganesha-closes-a-second-late.md).

## The test

[`removed-files-handle-takes-writes`](../../tests/bugs/wrong/removed-files-handle-takes-writes.py).
