+++
status = "fixed"
+++

# A hot directory's size changes after its last create, so `tar` fails

## How it shows

An independent tester of a studio's programs found it, on release 0.5.0.

Four nodes write frames into one directory, and all of them end. `tar` then says "file changed as we read it" of the directory, and exits with 1.
The directory's size grows between two calls of `stat`, though no call changes it and its times stay the same. Right: a directory that nobody changes stays as it is, and `tar` gives 0.
It breaks P19, P20 and P37, in plain use. A create in a hot directory is only an intent on its node, for up to a second. `Work::Describe` (crates/fs/src/hot/execute.rs) gives the size
of the host's tree without those, and the listing recalls them, which makes the tree grow. CONTROL=1 has one node write all the frames.

## The cause

A directory's size was that of its tree, which does not yet have the intents.

## The fix

Every directory shows a size of 4,096. Its count of blocks is still the tree's, so `du` is right. That count can lag by a second, as a file's does on ext4 or XFS until its writeback.

The other way was to have each `stat` recall every claim. A program that polls a hot directory would then force a commit on all its writers at each look, and one silent writer would hold up every `stat`. It was not built.

The cost: `ls -ld` no longer shows how large a directory is. `ls -sd` does.

## The test

[`tar-fails-on-finished-directory`](../../tests/bugs/wrong/tar-fails-on-finished-directory.py) shows it on release 0.5.0.
