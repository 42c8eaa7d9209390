+++
status = "open"
class = "hangs"
issue = "**A call on a large file waits while another node drops all of its mapped pages**, if that node has the file open with `O_RDWR`, or the call shortens it. With tens of GiB and dozens of programs it can give `EIO`, and they `SIGBUS`. Open large caches read-only."
scripts = ["writable-mapping-is-dropped-whole"]
+++

# A writable mapping is dropped whole

## How it shows

A node has a large file open for reading and writing, and mapped. Another node's call on it waits until every page has been dropped.

## The cause

The kernel does not say which pages have been stored to, and cannot make them read-only. So all that may have been changed must go before another node uses the file, unless it is hot.
[Zones](../keeping-a-large-files-pages.md) keep only pages that cannot be changed. A shrink costs those too, since the kernel drops them itself.

## What was tried

Six threads now share such a recall. To keep the pages, their node would have to hold zones exclusively, readers would have to take zones too, and the file would have to stay hot meanwhile, so that
write-backs had a host to go to. That was not built.

## The test

`writable-mapping-is-dropped-whole`.
