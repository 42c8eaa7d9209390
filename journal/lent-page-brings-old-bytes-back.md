# A mapping loses a store, and shows the bytes from before it again

**This bug is open.**

## How it shows

A mapping loses a store, and shows the bytes from before it again, while another thread on that node punches the range. Keep threads off a range while it is punched.

[An outside recorder](promise-checks.md) saw a process swap a word, touch the next page, and swap the word again. It got the same old value twice, where it should have got its own store or zero.
The punch then zeroes the word, so the file ends up right. Commit 5eb8357 has the bug too.

## The cause

It has not been traced. A fault that the kernel's wipe waits for is [lent the page](punching-beside-stores.md) with its old contents, and the wipe then drops that page, dirty or not.
A second fault within the same wipe seems to be lent the same old contents.

## What was tried

No cure has been tried.

## The test

[`lent-page-brings-old-bytes-back`](../tests/bugs/lost/lent-page-brings-old-bytes-back.py) is expected to fail. It shows the bug within a few dozen punches, and a local disk passed 100,000.
