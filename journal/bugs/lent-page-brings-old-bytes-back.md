+++
status = "fixed"
+++

# A mapping loses a store, and shows the bytes from before it again

## How it shows

A mapping loses a store, and shows the bytes from before it again, while another thread on that node punches the range. Keep threads off a range while it is punched.

[An outside recorder](../promise-checks.md) saw a process swap a word, touch the next page, and swap the word again. It got the same old value twice, where it should have got its own store or zero.
The punch then zeroes the word, so the file ends up right. Commit 5eb8357 has the bug too.

## The cause

A fault that the kernel's wipe waits for is [lent the page](../punching-beside-stores.md) with its old contents, and the wipe then drops that page, dirty or not.
A second fault within the same wipe is lent the same old contents. The first one's stores have gone without a writeback, and a page of zeros would have its stores wiped in turn.

## What was tried

Three trial builds, of which none was kept.

- **Refusing a punch over pages that its node has been given writable**, with `EOPNOTSUPP`. The kernel's notice of the call has recalled those, so a program with one thread was never refused.
  Beside a storing process, 20 of 40 punches were. With refusals allowed, the script still showed the bug in one of three runs, since a first fault can come after the check. To refuse that fault too would kill its program.
- **Refusing a second loan of a page within one wipe.** The storing process died in both of two runs, so this only trades the old bytes for a signal.
- **Holding each thread that faults in the range until the punch has ended**, with `PTRACE_SEIZE` and `PTRACE_INTERRUPT`. The script then passed twice, with over 2,000 punches each,
  and so did [that of the edges](punch-edge-is-not-atomic.md). But a run with sixteen storing processes never ended, most likely because those that were killed stayed with their tracer.
  By reading, a cure of this kind must also reap them, pass on signals that come meanwhile, and do without a thread that a debugger has. It would miss a thread that uses a lent page without a request.
  It is the one fix that is left to try.

## The fix

No page is lent any more. [A punch takes effect first, and refuses a racer](../punching-before-the-reply.md), so there are no old bytes to bring back.
The script now accepts `EBUSY` from the punch, and still fails on any store that is undone.

## The test

[`lent-page-brings-old-bytes-back`](../../tests/bugs/lost/lent-page-brings-old-bytes-back.py) guards the fix. It shows the bug within a few dozen punches, and a local disk passed 100,000.
