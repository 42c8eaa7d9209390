+++
status = "open"
class = "wrong-data"
issue = "**A time of access that is set just after an open can be replaced by the present time,** if both it and the one before it are over a day old. So a backup that puts such times back makes some files look just read. Have it open with `O_NOATIME`, as `tar --atime-preserve=system` does."
races = ["open-undoes-restored-access-time"]
+++

# An open undoes the time of access that was set after it

## How it shows

A program opens a file that nobody has read for a day, and at once sets an old time with `futimens`. In three runs on a busy machine, 3, 9 and 10 of 200 files then had the present time.
The script showed it in 9 of 10 further runs. It happens on the node that has the file to itself, and on another. In ten tries with a `read` between the two calls it did not show.

## The cause

The open only starts [the work](../times-of-access.md). `store_time_of_open` (`crates/fs/src/calls/data/open.rs`) runs later, and asks afresh whether the file's time is a day old. A time that has been set meanwhile is, so it is replaced.
`note_access` (`crates/mount/src/session/accesses.rs`) widens the gap when it must first have a worker read the mount table.

## A fix

Not built. Have `Opened` carry the inode's `changed` as the open saw it, and pass that to `record_open`. Store the time only if `changed` is still the same, and otherwise leave it for the next open.
Comparing `accessed` would not do, since a backup sets the very time that was there.
