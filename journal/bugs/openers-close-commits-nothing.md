+++
status = "fixed"
+++

# A job's `close` committed nothing if its worker had written the file

A model found it, in [testing the rule for a child's close](../checking-the-verdicts.md#the-fixes-that-followed). No release has it.

## How it showed

A job opens a frame, and a worker writes it through an inherited descriptor and stays alive. The job closes the frame with success, and its node crashes. The frame is empty.

## The cause

[A close left its commit to the only writer](../closing-commits.md#a-childs-close), whoever that was. So the opener was taken for a child.

## The fix

Only the opener spares others. An open names no table of descriptors, so the handle's first write must come from the thread that opened it. Otherwise every close commits.

To make the opener's thread always commit would spare more children. But it would miss a job that closes from another thread. The chosen rule errs the safe way: if a job opens in one thread and first writes in another, its children wait for the disk.

## The test

[`openers-close-commits-nothing`](../../tests/bugs/lost/openers-close-commits-nothing.py).
