+++
topic = "working"
about = "thin against fat link-time optimisation, and the quick build"
+++

# Three builds: to ship, to test and to try

**The problem.** The only build that ran the scripts was the one that is shipped, with fat link-time optimisation and one unit of code generation.
On a busy machine of 32 cores that took 497 s from nothing, mostly on two cores, and an edit in `mount` repeated most of it. It included the simulator's program, which no test ran.

## What is shipped

Fat (da6e8fa7) against thin with 16 units (5f2ed548). The main job ran on 96 nodes on a quiet machine of 32 cores, three times each, alternately. Every answer was right.

| | Fat | Thin |
|---|---|---|
| A clean build of `glockworks` | 323 s | 100 s |
| Its size, stripped | 19.5 MB | 25.4 MB |
| Tasks a second, flat out | 987, 1,102, 1,130 | 987, 1,028, 1,036 |
| Processor time a task | 30.6, 27.0, 26.3 ms | 29.9, 28.6, 28.9 ms |
| Tasks a second, of 2,000 offered | 772, 837, 892 | 800, 803, 874 |
| p99 then | 18.0, 18.0, 17.4 s | 17.4, 18.0, 16.9 s |

Thin's medians are 7% and 4% lower, and inside fat's range. So fat may well be a little faster, and three runs cannot tell.
Thin is shipped, so that the tests run what users get without waiting four more minutes. Measure again when the hot path has been redesigned.

## What is tried

`quick` (a0cf14d4) has no link-time optimisation, 64 units and an incremental cache. Since ee100fdb the node is also compiled once, behind a boxed entry, and not again in each crate that awaits it. The two were not timed apart.
These were timed once each, at the lowest priority, on 32 cores with a load of about 48.

| `make quick` | Time | Processor time |
|---|---|---|
| From nothing | 110 s | 656 s |
| After a line is added to a function in `fs` | 16 s | 26 s |
| After a line is added to a function in `mount` | 28 s | 38 s |

A change to a type that much code uses will cost more. A faster linker would not help, since linking takes a second.
`make test` still builds its Rust tests with `dev`, which keeps line numbers for a backtrace.

## The demo

`make demo` should show its first result within three minutes. With the shipped build it does on 32 cores: about 100 s to build, 1 s until the cluster is up, and 5 s until the first figure.
Timed once in a clean checkout of 6bec3af on 32 cores, with packages and crates already fetched, the build ended at 105 s, the cluster was up at 106 s, and the first figure came at 110 s. That run was not followed to its end.
Those times leave out fetching crates and packages. **On two cores it does not**, since the build takes about 900 s of processor time. Cheaper builds were tried for that.

| Build | Processor time | The demo on two cores |
|---|---|---|
| As shipped | 912 s | 83 tasks a second flat out, and a median wait of 43 ms |
| `quick` | 656 s | Not run |
| Optimisation level 1, with no link-time optimisation | 511 s | Not run |
| No optimisation | 257 s | 16 tasks a second, and a median wait of 1.5 s |

Only the last would fit in three minutes. It passes, but it is overloaded by the least work that the demo offers, and its plot hides the two failures that it is there to show. So the demo keeps the shipped build.
