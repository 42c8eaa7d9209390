+++
status = "fixed"
+++

# A foster without proof held up files that it had never opened

A model found it by reading [the fosters](../a-few-warm-hosts.md) beside [the two stages](../fencing-in-two-stages.md), which were built at the same time. No release had it.

## How it shows

A foster's machine freezes, and neither an agent nor a watchdog gives proof. Writes to the hot files that it had adopted then give `EIO` after 25 s, though none of its programs had opened them.
With one foster, that is every file that has turned hot.

## The cause

A foster holds the file's deferred lock, and only an append asked for a waiver. So the next host took the dead foster for a reader, and waited for its kernel.

## The fix

A foster asks for the waiver as it adopts a regular file, by the same rule as an appender. Its own programs' first open, other than to append, retracts that, for one round trip.
It reads the inode before it answers, to learn the type. The asker's first work would have waited for that read anyway.

## The test

`a_foster_holds_up_no_file_that_it_has_never_opened` in `dead_controllers` fails without the fix. `a_page_that_a_foster_has_mapped_since_does_not_change` guards the retraction. Neither has been run on real mounts.
