# A node passes its memory budget by 5%, and a rebuilt master can too

**This bug is open.**

## How it shows

A node passes its memory budget by 5%, and a rebuilt master can too, when it scans millions of files. Leave some memory to spare.

## The cause

By reading, the record of the inodes that the kernel has cached is not counted.

The background is in [Thirty million files](thirty-million-files.md).

## What was tried

Nothing has been tried.

## The test

None has been written yet. It took a scan of 30 million files, for 43 minutes.
