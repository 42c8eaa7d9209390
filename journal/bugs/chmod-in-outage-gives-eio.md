+++
status = "fixed"
+++

# A call gave `EIO` as the store came back from a pause of 12 s

## How it showed

The store paused for 12 s just after another node had changed a directory's mode. A user's call in that directory got `EIO` as the store came back.

## The cause

The mount [asks until the kernel has kept a new mode](../late-replies-and-old-modes.md), and gives up after 5 s, in case a program has every reply dropped.
One try waited through the whole pause and used all that time up, so the first reply that was dropped was the last.

## The fix

No try counts for more than a second. The calls that wait for it still have their own deadlines.

## The test

`tests/bugs/wrong/chmod-in-outage-gives-eio.py`.

## The cost

None.

## Attempts to break it

The script is a race: it showed the bug in one of three runs at d1a19aa. So one clean run of it proves little.
