+++
status = "open"
class = "hangs"
issue = "**Calls stalled for 24 s or more in overloaded emulators** of Linux 6.1 and 6.12, and one store got `SIGBUS`. The cause has not been traced."
no_test_yet = "Its seeds pass when repeated. It needs the long races on a quiet machine."
+++

# Three races stalled on old kernels

`audit races` ran on the real clock in two guests, with two emulated processors each, on three shared cores.

| Linux | Ran for | Races | Failed |
|---|---|---|---|
| 6.12 | 20 minutes | 134 | Seed 3690581983: an `ftruncate` took 24 s, and a store beside it got `SIGBUS` |
| 6.1 | 14 minutes, and then stopped itself | 67 | Seeds 1532267441 and 1532267442: a `link` never returned, and an `unlink` gave `EIO` |

All three came within the same few minutes, while other tests were using those cores. That makes overload likely, but does not prove it, and the nodes' logs were not kept.
On one processor and the instruction clock, the first seed then passed 12 times, and the others 4 times each.

`audit soak --nodes 3` failed in the same guests, with the `quick` build and a host whose load was over 100. On 6.1 its cluster did not come up.
On 6.12, seed 3695632505 waited 150 s with no fault, and 2,475 of 12,217 calls failed. Neither was traced.

## A second run

3afcd8d6's release build ran on four emulated processors for each guest. The host's load was about 80.

| Linux | Races in 20 minutes | Longest call | Failed | Four runs of the soak |
|---|---|---|---|---|
| 6.1 | 643 | 2.7 s | One, for [a missed page](old-kernels-miss-a-page.md) | Two overloaded; 3417826560 and 1456655939 failed |
| 6.12 | 621 | 3.1 s | One, for [a punch's alarm](punch-beside-faults-gives-ebusy.md) | One passed, one overloaded; 3501753395 and 2446647546 failed |

No race stalled. The failed soaks had waits of 4 to 33 s with no fault, calls of up to 35 s, and errors on nodes that nothing struck. In both on 6.12, some node still did not work a minute after a fault.
The violations that they printed include no wrong or lost data. None is traced, and their timelines went with the guests.
