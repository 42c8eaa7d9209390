+++
status = "fixed"
+++

# An open beside another node's truncate kept the old size

## How it showed

A model found it, as a tester of 0.7.0. After 1 to 5 such opens in 100, a later append under a lock left the position at 1,005 in a file of 5 bytes. It was always so if the log had been emptied while its appender's node was fenced.

## The cause

A truncate is told only to watchers. One that fell between the kernel's last request for the size and its open was told to nobody, and the open only raised the kernel's size. So did a reopening after a fencing.

## The fix

An open lowers the size too, by the test that a `stat` uses. A reopening has the size reviewed if the file is open for writing. One that is only read has had its end hidden, and was reviewed already.

An open whose kernel has no greater size than the file's costs nothing more.

A second model attacked it with opens of every kind beside truncates on three nodes, one of them read-only. None failed, and none took over 0.2 s.

## The test

[`open-beside-truncate-keeps-old-size`](../../tests/bugs/wrong/open-beside-truncate-keeps-old-size.py), [`rejoined-appender-keeps-old-size`](../../tests/bugs/wrong/rejoined-appender-keeps-old-size.py).
