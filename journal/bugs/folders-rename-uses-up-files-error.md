+++
status = "fixed"
+++

# A folder's rename used up the error of a file beneath it

A model found it, as a tester of [the refusal of a folder's rename](folders-rename-publishes-lost-write.md), which caused it. Release 0.7.0 does not have it.

**How it showed.** A fencing lost a write to `show/shot/frame.tmp`. Somebody renamed `show`, at the second try. The job's rename of its frame then succeeded, and published it empty.
And if a job had moved its file, the folder that it had left was refused, and not the one that it was in.

**Cause.** Both refusals took the same mark away. A file's place was noted only as it was made.

**Fix.** A folder's refusal only forgets the file's place. A rename on this node notes the new place.
Of several folders above a file, still only the first to be renamed is refused. To refuse each would fail strangers for as long as the mount lasts.

**Cost.** A copy of the name for each rename, and no event.

**Test.** [The script](../../tests/bugs/lost/folders-rename-uses-up-files-error.py).
