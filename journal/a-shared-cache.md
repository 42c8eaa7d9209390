+++
topic = "speed"
about = "why a home takes the file's lock, and when it is asked"
+++

# A shared cache of clean data

## The problem

Each node read each texture from the disk. On 96 separate machines the peak drew 1 GB/s through the store's link, and every commit queued behind that. A thousand nodes would draw ten times as much.

## The question for separate machines

On one machine the cache is not used, and a delay that is put on the store's answers fills no link. So only separate machines can say:
**does the cache take the reads off the store's link, and do tasks then wait less, though a miss takes more round trips?** The smallest farm in which most reads can be hits is a quarter of the studio's, 24 nodes at 500 tasks a second.
Every answer must also be right when a home's machine, and the store's, lose their power.
