+++
status = "open"
class = "false-errors"
issue = "**A node's first append to a file after one that failed in an outage can give `EIO`**, however much later it comes, if it loses a race and the file then stays quiet for a second. It has written nothing, so call again."
races = ["first-append-after-outage-fails"]
+++

# The first append after an outage gives `EIO` if it loses a race

It came with [the refusal of false ends](position-counts-failed-append.md), and was found by reading.

## How it shows

A node's append to a hot log fails in an outage. When all is well again, its next one overlaps a single append from another node. It gives `EIO`, and the node logs `refused an append that followed a failed write`. Nothing is written, and another try succeeds.

## The cause

An abandoned append may land all the same, which makes the kernel's size false. So `fs::hot::false_ends` makes the node's next one only at the kernel's very offset. If the file ends elsewhere, it looks for a second for a change that overlaps.

A winner that has already landed looks just like the abandoned append, and on a quiet log no other change comes. Time does not end the doubt: an append that succeeds clears `abandoned_until`, but its passing does not.

## What was tried

Nothing. The doubt could end once no host would take the abandoned append and the kernel has been given the size since. An append that the kernel had placed before then would still have to be held to its offset.

## The test

[`first-append-after-outage-fails`](../../tests/bugs/answers/first-append-after-outage-fails.py) waits 8 s after the outage, and then pauses a daemon for 0.3 s so that its append loses. It showed the bug in ten runs of ten, and in none of ten without the outage.
It is listed as a race, since sleeps put the two appends in order.
