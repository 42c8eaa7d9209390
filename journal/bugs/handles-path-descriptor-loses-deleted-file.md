+++
status = "fixed"
+++

# A deleted file was freed though `O_PATH` held it by its handle

## How it showed

A model found it, as a tester of 0.7.0. A node opened a file by `open_by_handle_at` with `O_PATH`, and another deleted it. Two seconds later the descriptor led to `ENOENT`.

## The cause

An inode that the kernel keeps, and shows with no name, was taken for one that only an inotify watch holds. An entry that is made from a handle has no name either.

## The fix

For a file that came by its handle, the kernel decides. The node has it fetch the file's attributes through an entry of ours. If there is no link, and that entry was the last, the kernel ends the watches and drops the inode. Otherwise it is in use.

| Option | Verdict, by reasoning |
|---|---|
| Count every such file as in use | A watch would keep a deleted file's space |
| Search the processes for the descriptor | Slow, and misses those in flight |
| Let the kernel decide for all watched files | It would replace the guess, but each watched file that others write would lose its lock once a second |

A file that only a watch had kept in the kernel when its handle was opened sends no lookup, and is still judged by the guess.

It costs one `stat` a second for a file that is held in this way while another node has its lock. Other tasks have no more events.

## The test

[`handles-path-descriptor-loses-deleted-file`](../../tests/bugs/wrong/handles-path-descriptor-loses-deleted-file.py), which also checks that the space comes back.
