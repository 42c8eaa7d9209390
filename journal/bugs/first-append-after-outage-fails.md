+++
status = "fixed"
+++

# The first append after an outage gave `EIO` if it lost a race

It came with [the refusal of false ends](position-counts-failed-append.md), and was found by reading.

## How it showed

A node's append to a hot log fails in an outage. When all is well again, its next one overlaps a single append from another node. It gives `EIO`, and the node logs `refused an append that followed a failed write`. Nothing is written, and another try succeeds.

## The cause

An abandoned append may land all the same, which makes the kernel's size false. So `fs::hot::false_ends` makes the node's next one only at the kernel's very offset. If the file ends elsewhere, it looks for a second for a change that overlaps.

A winner that has already landed looks just like the abandoned append, and on a quiet log no other change comes. Time did not end the doubt: only an append that succeeded did.

## The fix

Once no host would take the abandoned append, the node asks for the file's size, and has the kernel's reviewed. From then on only an append that was placed below that size is held to its offset. It costs one call after a failed append.

## The test

[`first-append-after-outage-fails`](../../tests/bugs/answers/first-append-after-outage-fails.py) waits 8 s after the outage, and then pauses a daemon for 0.3 s so that its append loses. It showed the bug in ten runs of ten, and in none of ten without the outage.
