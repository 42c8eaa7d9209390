+++
status = "fixed"
+++

# The purge deleted files that had just been copied

## How it showed

A model, as a tester of 0.7.0, found it. `scan --unused-for 90d` listed what `cp -a`, `cp -p` or `mv` had made 8 s before.

## The cause

A file's last use was the later of its times of access and of modification, and a copy sets both back.

## The fix

The ctime counts too, since nobody can set it back. The time of birth would not do: `cp -p` over an old file keeps that. So a `chmod -R` or a rename now puts a purge off, which errs the safe way.

## The cost

Nothing in a task.

## The test

`purge-takes-fresh-copies`. Tests can no longer age a file with `utime`, so a farm whose clock is behind makes it. `a_scan_chooses_files_by_owner_and_age…` does the same, and keeps its checks. Its link and pipe are now old from the start, so they appear in its lists and in one count.

A second model attacked the fix with a read just before an unmount or a crash, a full volume, a repair and reads through both gateways. It found [two](hand-over-forgets-recorded-opens.md) [older](purge-misses-a-days-later-opens.md) holes.
