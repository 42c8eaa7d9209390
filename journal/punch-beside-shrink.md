# A short page that lowered the kernel's size unseen

## How it showed

One node shortened a file just as another punched a page that it was also faulting on. When the file had grown again, the second node read an old end, and lost
stores that `msync` had confirmed. Its next `chmod` made the daemon spin for good. The simulator found it first, in `sizes`.

## The cause

A page that is being punched is handed out short without our lowering the kernel's size first, since a zeroing that may extend the file takes no smaller size.
But during any other punch the kernel takes the end of a short page for the file's. The ledger's floor then stayed too high, so growth was never passed on.

## The fix

Such a page lowers the floor to its end, and no size that was on its way by then can raise the floor again. The ledger asserts that a look at the kernel's size never
finds it below the floor, since a daemon that ends is replaced, and one that spins is not.

## The test

`tests/bugs/lost/punch-beside-shrink.py`, and `a_short_page_lowers_the_floor_for_good_even_if_an_earlier_raise_is_seen_to_land_later`.

## The cost

None.
