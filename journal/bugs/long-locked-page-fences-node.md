+++
status = "open"
class = "hangs"
issue = "**A node is fenced** if a thread keeps a page locked for a minute, and no loan of a processor reaches it. Let every cgroup use real time."
races = ["long-locked-page-fences-node"]
+++

# A page that stays locked for a minute gets its node fenced

## How it shows

A node is fenced if a thread keeps a page locked for a minute, and no loan of a processor reaches it. Let every cgroup use real time.
One user did that with 150 busy programs on the starved thread's processor.

## The cause

A recall waits for the page's lock. That [is excused](locked-page-fences-node.md), but a master heeds such excuses for only a minute.

## What was tried

The excuse raised the limit from 5 s. It cannot be lifted: the daemon only guesses who has the page, so a real hang would then be excused for good, and the file would be lost to all other nodes for as long as a user liked.
Without `CAP_SYS_NICE`, [nothing can make the thread run](starved-caller-holds-up-other-nodes.md). No fix is left to try.

## The test

[`long-locked-page-fences-node`](../../tests/bugs/users/long-locked-page-fences-node.py) is expected to fail, though it may pass by chance.
