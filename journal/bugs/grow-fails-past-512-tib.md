+++
status = "fixed"
+++

# `grow` can fail past 512 TiB, with only `error 5`

## How it shows

It gives only `error 5`, though `docs/limits.md` allows 1 PiB.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/testers.md](../testers.md).
It takes rare calls. The promises: P115.

## The cause

A store keeps its number of files, which is 64 for a disk of 4 GiB to 512 TiB, and it let none grow past 8 TiB. It then answered with the code for a failed disk.

## The fix

The host decides how long a file may be. On ext4, 64 files reach 64 MiB short of 1 PiB. A refusal has a code of its own, and says to give a smaller size or move the folder to XFS. It costs nothing.

## The test

`a_disk_grows_to_nearly_a_pebibyte_and_a_refusal_says_why`, in `crates/store/tests/store/growing.rs`.
An independent reader put the limit of 8 TiB a file back, and its first `grow` was then refused.
