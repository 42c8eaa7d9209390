+++
status = "fixed"
+++

# A backup of the files lacked quotas and immutable flags

rsync knows of neither. The manual said to set them again, but nothing recorded what they had been, so a restored show had no limit and its published versions could be changed.

`snapshot extras` now prints a shell script that sets both, and the manual's steps keep it beside each backup and run it last. The quotas come after the files, since a tree may be over its limit.

Flags on the backup's own files were not an option: rsync could not link those to the next backup, and nobody could delete an old one. A script needs no second command to read it, and an operator can run a part of it for one show.

It costs each backup one more open of every file and directory. The test is `a_backup_of_the_files_keeps_quotas_and_immutable_flags`, in [backups.rs](../../crates/cli/tests/real/backups.rs).
