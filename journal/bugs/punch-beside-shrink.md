+++
status = "fixed"
+++

# A short page that lowered the kernel's size unseen

## How it showed

One node shortened a file just as another punched a page that it was also faulting on. When the file had grown again, the second node read an old end, and lost
stores that `msync` had confirmed. Its next `chmod` made the daemon spin for good. The simulator found it first, in `sizes`.

## The cause

A page that is being punched is handed out short without our lowering the kernel's size first, since a zeroing that may extend the file takes no smaller size.
But during any other punch the kernel takes the end of a short page for the file's. The ledger's floor then stayed too high, so growth was never passed on.

## The fix

Such a page lowers the floor to its end, and no size that was on its way by then can raise the floor again. A look that finds the kernel's size below the floor lowers that too,
so the daemon cannot spin. [A later fix](punch-shows-zeros-past-the-end.md) left such pages only to zeroings that may extend the file.

## The test

`tests/bugs/lost/punch-beside-shrink.py`, and `a_short_page_lowers_the_floor_for_good_even_if_an_earlier_raise_is_seen_to_land_later`.

## The cost

None.

## Attempts to break it

The fix at first aborted the daemon when a look found the size below the floor, and an ordinary user could bring that about. One thread is starved with the reply to a lookup in hand. Another takes the file in under
a second name after it has grown, and removes that name, so the kernel drops the inode. The first thread then brings it back with the old size, and the next shrink aborted the daemon.
No page is at stake, since the inode had gone. `a_late_lookup_may_bring_a_file_back_with_an_old_size` in the simulator's scripts showed it. It was not tried on a real mount.
