+++
status = "fixed"
+++

# A punch beside a truncate showed zeros past the end

## How it showed

One node punched part of a file's last page while another shortened the file. A cached read on the first then got zeros past the new end, a few times in a million reads.

## The cause

A short page is handed out only once the kernel's size agrees with it. Pages that were being punched were exempt, because the kernel takes no smaller size during a zeroing that may extend the file, and its wipe can wait for that page.
We counted on the short page to lower the size by itself. The kernel ignores it if the inode's attributes have changed since the page was asked for.

A build that logged each use of the exemption used it about 360 times in four runs. Each of their 11 reads of zeros came within 0.8 ms after one.

## The fix

Only an extending zeroing needs the exemption, so a punch or a zeroing that keeps the size has lost it. The fill lowers the size first, as any other does.

| For an extending zeroing | Result |
|---|---|
| Have the fill wait until the wipe is over | Each can wait for the other |
| Fail that fill | Not built. A mapping would get `SIGBUS` within its file |
| Refuse the call whenever the kernel's size is too great, and delete the exemption | Right in 20 runs, and 30 lines shorter. But a zeroing then fails beside a truncate though nobody reads |
| **Refuse it only if a handle on its node reads through the cache** | Right in 20 runs. A mapping may rightly see zeros after the end |

Only a zeroing that ends within the file's last page, and not on a page boundary, can be [refused](zeroing-beside-truncate-gives-ebusy.md). [`sendfile` through another kind of handle](zeros-past-the-end.md) is not covered.

## The tests

[`punch-beside-truncate-shows-zeros`](../../tests/bugs/wrong/punch-beside-truncate-shows-zeros.py) showed the bug in 16 crowded runs of 20, and now in none of 20.
[`zeroing-beside-truncate-shows-zeros`](../../tests/bugs/wrong/zeroing-beside-truncate-shows-zeros.py) showed it in 4 of 4, and now in none of 20.
