+++
status = "fixed"
+++

# A purge chooses symbolic links that are in use

## How it shows

A link such as `latest`, made a year ago, is followed every day. `glockworks scan --unused-for 90d --list` named it, and the manual's purge would then delete it. So it did with named pipes. No release had the command.

## The cause

Only a regular file's opens are recorded. For any other inode, the scan took the time of its last change for that of its last use.

## The fix

`--unused-for` chooses only regular files. `--older-than` still chooses links, and says nothing of their use. The table of last uses still counts them by their last change.

An empty name for the folder, as from a script's unset variable, also meant the whole volume. It is now refused.

## The test

`a_scan_chooses_files_by_owner_and_age_and_sees_another_nodes_open` in `cli/real`.
