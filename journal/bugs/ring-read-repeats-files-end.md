+++
status = "open"
class = "wrong-data"
grave = true
issue = "**A read through an `io_uring` that crosses the end of a file can return its last bytes again and again**, with a count to match, if other nodes are mapping that file writable. It was seen on Linux 6.18. Ask for no more than the file has, or use `pread`."
races = ["ring-read-repeats-files-end"]
+++

# A ring's read repeats the end of a file

A model found it, as a tester, with [the recorder](../../tests/promise-check/README.md): 3 of 25 runs had "stale or lost size: read". Release 0.7.0 does the same.

## How it shows

Two other nodes map a file of 8 bytes, and load from it. A ring's read of 4,096 bytes then returns 1,032, which are those 8 bytes 129 times. It takes no fault. `pread` is right, and so is the ring if nobody else uses the file.

## The likely cause

This is a guess, and has not been traced. Such a file's handles bypass the page cache. A ring goes on after a short read unless the program asked for `O_DIRECT`, and counts on the file system to have moved the offset.
FUSE's path for asynchronous direct reads does not move it, so each further request asks for the same place. Why it ends after 129 is not known.

## Left to try

Trace the requests. If the guess holds, answer the repeated request with no bytes. `FUSE_ASYNC_DIO` might end it too, but [we rely on its absence](../what-a-request-leaves-out.md).

## The test

[The script](../../tests/bugs/wrong/ring-read-repeats-files-end.py) showed it at its first read. It is listed as a race, since it depends on the kernel.
