+++
status = "fixed"
+++

# A `memcpy` between two mapped pages that other nodes store to never ended

## How it showed

An independent tester of file contents found it, on release 0.5.0. One copy of 3,900 bytes had not ended after 31 s and about 1,400 faults.

## The cause

`rep movsb` needs its source and its target at once. A page stayed for 1 ms, and the other took longer to come. Only two neighbouring pages of one file were kept together.

## The fix

`pages::circles` follows fills by thread. One that keeps going round up to four pages is left all of them for two rounds' time, after 32 returns on average.

A loop that merely uses those pages in turn looks the same. So, by reasoning, a hold that doubled at each return would have grown to its limit for such loops, and was not built.

## The cost

Rivals of such a thread wait for up to 0.5 s, once in about 16 of its rounds. A copy whose second page always takes longer than that to come is not helped.

Still open: [a copy between two contended pages may never end if a page takes 0.5 s to come](slow-copy-between-pages-never-ends.md).

## The test

[`copy-between-hot-pages-never-ends`](../../tests/bugs/stuck/copy-between-hot-pages-never-ends.py) made 481 copies in 100 s on crowded cores. The longest took 2.6 s.
