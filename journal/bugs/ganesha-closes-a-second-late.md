+++
status = "open"
class = "false-errors"
issue = "**For about a second after it was saved by NFS, a script gives `ETXTBSY`.** A replaced file's handle can work for as long. Try again."
scripts = ["ganesha-closes-a-second-late"]
+++

# NFS-Ganesha keeps a file open for a second too long

## How it shows

This is what is left of two bugs. For about a second, [a saved script cannot be run](nfs-upload-cannot-be-run.md), and by reading, [a replaced file's handle still works](removed-files-handle-takes-writes.md).

## The cause

NFSv3 has no close, and Ganesha 5.9 closes its descriptors at most once a second.

## What is left to try

A later Ganesha, or letting an NFS server's handle claim its file only during a write. Neither has been tried.

## The test

[`ganesha-closes-a-second-late`](../../tests/bugs/answers/ganesha-closes-a-second-late.py) is expected to fail.
