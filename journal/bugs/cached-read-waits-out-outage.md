+++
status = "fixed"
+++

# A cached read seemed to wait out an outage

## How it showed

`long-outage-costs-only-the-wait` failed one whole run of the tests, and four copies beside it. A read of a cached file waited for the store, though no node had emptied its cache.

## The cause

The test took it that a page stays cached while there is memory to spare. The machine runs DAMON with a scheme that pages out unmapped file pages. It judges whole regions of physical memory by one sample each, so it takes busy pages too.

`cachestat` tells the two causes apart, since reclaim counts a page as evicted and our recalls do not. Four nodes each read eight files of 8 MiB, once a second for 300 s, with no fault:

| Cached copies | Times that pages were missing | Pages missing | Of those, evicted |
|---|---|---|---|
| 16 that were only read | 7 | 10 | 10 |
| 16 that were also mapped and locked | 0 | 0 | 0 |

At that rate about one run in nine loses a page during its 20 s outage, and the read of that page rightly waits. The failed runs themselves were not recorded in this way.

## The fix

The product is unchanged. [The test](../../tests/bugs/stuck/long-outage-costs-only-the-wait.py) locks the file's pages, which keeps no recall or purge from dropping them. It also waits for each node's first read before it kills the store, where it used to allow 2 s.
