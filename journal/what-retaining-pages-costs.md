+++
topic = "speed"
+++

# What retaining pages costs, and why it stays

## The problem

Each write-back's pages are [retained](bugs/pinned-page-loses-store.md), in case a call has one pinned. A helper thread opens the file through the daemon's own mount, and splices the pages into a pipe.
They are compared at the sync, the flush and the release. A second job drops the pages at the last close. The aim was no job and no call on our own mount. **It was missed:** a tile still starts two jobs, and makes three such requests.

## What was done (8b99016a)

| For a tile of 17 pages | Before | After |
|---|---|---|
| The daemon's own requests | 5, and a GETATTR of the root if that had expired | 3 and the same: GETATTR, OPEN, RELEASE |
| Calls to shelve the pages | 34, and a new pipe | 5 |
| Calls to compare them, each of three times | 51 | 19 |
| Helper threads, ms | 0.37 | 0.23 |

The root is named as the thread's working directory, since `open_by_handle_at` refuses an `O_PATH` descriptor, and opening the root cost two requests. `counter` went from 5.3 requests for each addition to 2.9.

## What was considered

- **Having the kernel send the pages themselves.** A write-back that is read from the device with `splice` brings references to the cached pages, and so does the answer to a RETRIEVE notification. That needs no thread and no open.
  But the next request in the queue may be a write of 1 MiB, which needs 257 slots in the pipe, and the kernel fails a request that does not fit. Without `CAP_SYS_RESOURCE` a pipe has 256.
  Shorter writes would break the promise that an append of 1 MiB is whole. A daemon that froze between its two calls would also hide a write-back from its supervisor.
  This is the way to go if that capability is ever required. It would save about 0.3 ms.
- **Keeping our handle open** between tiles. A node writes under three tiles of a frame on 96 nodes, and one on a thousand. And the handle would fail an unmount.
- **Retaining only while the kernel counts a pin.** The counts are exact only after every processor has been interrupted, and they leave out `/proc/PID/mem` and NFS.
- **Dropping a closed file's pages from the event loop.** One of our own handles can have a read under way, and reclaim can hold a page. Either would stop the loop.
- **Not dropping them, and having the next open do it.** At the peak that leaves 500 MB of dead pages a second. Dropping them in batches would save about 1% of a task, and one path that forgot the flag would read old data.

## The search for pins

The main job starts none, since its files are closed within 5 s. It cannot be narrowed to the file's users and stay exact: a child inherits a mapping, and touches its cached pages, without any request.
So it still reads every thread, and is made rare instead, by the rest between searches.
