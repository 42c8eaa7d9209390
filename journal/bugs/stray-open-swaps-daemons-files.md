+++
status = "fixed"
+++

# After root's open under `/proc`, the daemon opened the wrong files

## How it showed

Root opened one of the daemon's descriptors under `/proc` during a [hidden open](daemon-opens-mapped-file.md). From then on each hidden open returned the file of the one before, and one file always stayed open.
No store was lost in one try on Linux 7.3. By reading, a kernel before 6.16 would have had another file's pages caught.

## The cause

The doorman passed on the descriptor of every event, since no program was thought to reach the private mount.

## The fix

It passes on only those that the daemon's own process has caused.

## The test

[`stray-open-swaps-daemons-files`](../../tests/bugs/wrong/stray-open-swaps-daemons-files.py) fails without the fix.
