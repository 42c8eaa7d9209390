+++
topic = "speed"
about = "every run of f5e8b610, in turn with two earlier releases, the floor and a local disk"
+++

# Timing release 0.5.0

96 nodes on 32 cores, with default settings and fresh volumes, in the order below. `vcpu_wait_s` is how long the machine's processors waited for its host.

**The peak's p99 is half of 8ab47596's 618, 600 and 935 ms, but we claim no gain.** No change for speed lies between them, a task costs the same, and they were not timed in turn. The counts were renewed, and the host differs.
That build's kills cost 6.8, 2.6 and 9.9 s for a node and 14.6, 8.6 and 14.6 s for the store, in runs of 15 s that missed up to 7,497 tasks. Its appends were faster, at about 34,000 a second. None of this is traced.
The local disk had earlier done about 4,400 tasks a second, so being level with it here says little.

| run | build | load | per_s | p50_ms | p99_ms | max_ms | cpu_ms | missed | right | wall_s | host_cpu_s | vcpu_wait_s |
|---|---|---|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| 1 | 77438c8 | peak | 656.0 | 9100.795 | 19055.043 | 22090.017 | 47.739 | 22397 | true | 228.543 | 2542.23 | 57.96 |
| 1 | 77438c8 | saturation | 958.9 | 362.929 | 907.352 | 1255.987 | 29.423 | 0 | true | | | |
| 1 | 9095360 | peak | 950.7 | 6383.114 | 16437.048 | 21446.619 | 23.35 | 16426 | true | | | |
| 1 | 9095360 | saturation | 805.0 | 352.358 | 2553.164 | 2708.651 | 21.763 | 0 | true | | | |
| 1 | floor | peak | 1982.0 | 4.707 | 26.924 | 53.138 | 3.541 | 0 | true | | | |
| 1 | local | peak | 2000.7 | 3.205 | 8.254 | 36.184 | 1.262 | 0 | true | | | |
| 1 | local | saturation | 3707.2 | 90.463 | 385.032 | 636.398 | 3.442 | 0 | true | | | |
| 2 | f5e8b61 | peak | 1980.8 | 40.726 | 295.095 | 855.266 | 12.075 | 0 | true | 182.5 | 2704.19 | 52.64 |
| 2 | f5e8b61 | saturation | 2246.6 | 158.628 | 433.356 | 675.155 | 12.932 | 0 | true | | | |
| 2 | f5e8b61 | hotdir | 43289.2 | 8.501 | 29.421 | 140.939 | 0.511 | 0 | true | | | |
| 2 | f5e8b61 | append | 31769.8 | 14.052 | 31.213 | 114.596 | 0.541 | 0 | true | | | |
| 2 | f5e8b61 | kill-node | 1972.7 | 59.807 | 396.582 | 962.61 | 12.364 | 0 | true | | | |
| 2 | f5e8b61 | kill-store | 1978.3 | 420.734 | 5841.454 | 8835.723 | 12.409 | 0 | true | | | |
| 3 | 77438c8 | peak | 899.4 | 6975.001 | 16930.159 | 20821.96 | 36.031 | 17149 | true | 225.869 | 2562.45 | 55.31 |
| 3 | 77438c8 | saturation | 1073.2 | 322.458 | 907.352 | 1255.987 | 27.861 | 0 | true | | | |
| 3 | 9095360 | peak | 1037.0 | 5038.889 | 15493.494 | 20821.96 | 23.115 | 14428 | true | | | |
| 3 | 9095360 | saturation | 791.3 | 385.032 | 1956.787 | 2478.8 | 24.048 | 0 | true | | | |
| 3 | floor | peak | 1992.7 | 3.827 | 15.355 | 56.374 | 2.704 | 0 | true | | | |
| 3 | local | peak | 1994.4 | 3.301 | 342.096 | 1051.87 | 1.468 | 0 | true | | | |
| 3 | local | saturation | 2241.1 | 168.288 | 565.432 | 880.924 | 4.268 | 0 | true | | | |
| 4 | f5e8b61 | peak | 2014.8 | 53.138 | 313.066 | 907.352 | 12.265 | 0 | true | 187.662 | 2709.07 | 124.35 |
| 4 | f5e8b61 | saturation | 2415.1 | 140.939 | 459.748 | 782.69 | 12.161 | 0 | true | | | |
| 4 | f5e8b61 | hotdir | 37916.8 | 9.568 | 32.149 | 303.947 | 0.535 | 0 | true | | | |
| 4 | f5e8b61 | append | 26201.0 | 15.815 | 41.947 | 98.852 | 0.62 | 0 | true | | | |
| 4 | f5e8b61 | kill-node | 1974.6 | 71.413 | 373.817 | 1115.928 | 12.261 | 0 | true | | | |
| 4 | f5e8b61 | kill-store | 2008.8 | 385.032 | 5841.454 | 8835.723 | 12.236 | 0 | true | | | |
| 5 | 77438c8 | peak | 839.2 | 7621.772 | 18500.042 | 23435.299 | 36.116 | 18748 | true | 224.242 | 2475.53 | 93.15 |
| 5 | 77438c8 | saturation | 1010.7 | 342.096 | 880.924 | 1149.406 | 27.926 | 0 | true | | | |
| 5 | 9095360 | peak | 987.7 | 5506.13 | 15493.494 | 20215.495 | 22.479 | 15515 | true | | | |
| 5 | 9095360 | saturation | 998.2 | 322.458 | 1456.034 | 1844.46 | 20.331 | 0 | true | | | |
| 5 | floor | peak | 2001.5 | 3.301 | 8.254 | 32.149 | 2.407 | 0 | true | | | |
| 5 | local | peak | 1998.5 | 2.933 | 7.553 | 24.64 | 1.235 | 0 | true | | | |
| 5 | local | saturation | 2169.1 | 183.893 | 565.432 | 806.17 | 4.211 | 0 | true | | | |
| 6 | f5e8b61 | peak | 2003.0 | 63.449 | 322.458 | 806.17 | 12.079 | 0 | true | 183.463 | 2632.12 | 110.9 |
| 6 | f5e8b61 | saturation | 2176.6 | 163.387 | 459.748 | 907.352 | 12.884 | 0 | true | | | |
| 6 | f5e8b61 | hotdir | 40637.8 | 9.019 | 29.421 | 111.258 | 0.512 | 0 | true | | | |
| 6 | f5e8b61 | append | 24215.4 | 17.8 | 40.726 | 111.258 | 0.665 | 0 | true | | | |
| 6 | f5e8b61 | kill-node | 1982.4 | 54.732 | 313.066 | 855.266 | 11.939 | 0 | true | | | |
| 6 | f5e8b61 | kill-store | 1981.0 | 61.601 | 4749.637 | 6975.001 | 11.455 | 0 | true | | | |
