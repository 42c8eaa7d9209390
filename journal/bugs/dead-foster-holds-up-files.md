+++
status = "fixed"
+++

# A foster without proof held up files that it had never opened

A model found it by reading [the fosters](../a-few-warm-hosts.md) beside [the two stages](../fencing-in-two-stages.md), which were built at the same time. No release had it.

## How it shows

A foster's machine freezes, and its agent fails. Until its watchdog's time has passed, writes to the hot files that it had adopted wait, or give `EIO` after 25 s, though none of its programs had opened them.
With one foster, that is every file that has turned hot.

## The cause

A foster holds the file's deferred lock, and only an append asked for a waiver. So the next host took the dead foster for a reader, and waited for its kernel.

## The fix

A foster asks for the waiver as it adopts a regular file, by the same rule as an appender. Its own programs' first open, other than to append, retracts that, for one round trip.
It reads the inode before it answers, to learn the type. The asker's first work would have waited for that read anyway.

A node with no watchdog has one stage and no waivers. All its locks wait for proof, and a foster's include those of the files that it hosts.

## The test

`a_foster_holds_up_no_file_that_it_has_never_opened` in `dead_controllers` fails without the fix. `a_page_that_a_foster_has_mapped_since_does_not_change` guards the retraction. Neither has been run on real mounts.

Both went when [fosters were deleted](../a-few-warm-hosts.md#why-they-went). A host is now always one of the file's users.
