+++
status = "fixed"
+++

# A script that was saved by NFS gave `ETXTBSY` for minutes

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0. An NFSv3 workstation saved a script and closed it, and no node could run it.

## The cause

Ganesha kept a descriptor for writing after its client had gone, which is a claim against the whole farm.

## The fix

The manual takes Ganesha 5.9, and has it close its shared descriptors every second (`Cache_FDs`, `LRU_Run_Interval` and `Reaper_Work`). A file in use is then opened again each second.
[That second remains](ganesha-closes-a-second-late.md).

## The test

[`nfs-upload-cannot-be-run`](../../tests/bugs/answers/nfs-upload-cannot-be-run.py).
