+++
status = "open"
class = "wrong-data"
issue = "**A hot directory's size changes after its last create, so `tar` fails**. Wait a second."
scripts = ["tar-fails-on-finished-directory"]
+++

# A hot directory's size changes after its last create, so `tar` fails

## How it shows

An independent tester of a studio's programs found it, on release 0.5.0.

Four nodes write frames into one directory, and all of them end. `tar` then says "file changed as we read it" of the directory, and exits with 1.
The directory's size grows between two calls of `stat`, though no call changes it and its times stay the same. Right: a directory that nobody changes stays as it is, and `tar` gives 0.
It breaks P19, P20 and P37, in plain use. A create in a hot directory is only an intent on its node, for up to a second. `Work::Describe` (crates/fs/src/hot/execute.rs) gives the size
of the host's tree without those, and the listing recalls them, which makes the tree grow. CONTROL=1 has one node write all the frames.

## What was tried

Nothing yet.

## The test

[`tar-fails-on-finished-directory`](../../tests/bugs/wrong/tar-fails-on-finished-directory.py) is expected to fail.
