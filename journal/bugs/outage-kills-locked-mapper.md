+++
status = "fixed"
+++

# A locked file's mapper died in an outage of the masters

## How it showed

An independent tester of fixes found it. It broke P88, and was in no release.

A job locked and mapped a file of 1 MiB, which another node only had open, and kept storing to two pages. All masters were killed, and the job got `SIGBUS` about 25 s later, in both of two runs.
With no lock, or with the build from before the change, it ran through the outage. With a file of two pages it did too.

## The cause

[The same timer](locked-mapping-drops-direct-read.md) took its pages, and the next fault waited for a master. What it needed from one was not traced.

## The fix

The timer was taken out again. In one more run of the same script, the job then went on.

## The cost

None beyond the kills that the timer had spared.

## The test

[`locked-mapping-drops-direct-read`](../../tests/bugs/wrong/locked-mapping-drops-direct-read.py) catches a return of the timer. The script with the outage took 40 s, and was not kept.
