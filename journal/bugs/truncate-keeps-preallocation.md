+++
status = "fixed"
+++

# A truncate that kept what was set aside

## How it showed

A program set space aside beyond a file's end with `fallocate`, and then truncated the file to the size that it had. The space stayed in use until the file was deleted.

## The cause

Blocks were cut only if the size fell.

## The fix

They are cut at an equal size too, as on a local file system.

## The test

`tests/bugs/wrong/truncate-keeps-preallocation.py`.

## The cost

None.
