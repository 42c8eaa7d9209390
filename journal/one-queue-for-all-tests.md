+++
topic = "working"
+++

# One queue for all tests

**The problem.** `make test` took 42 minutes on 32 cores. Its four stages ran one after another: about 7 minutes of builds, 20 of `cargo test`, 3 of the audit and 12.5 of scripts.
Within the longest, a mutex let one real cluster run at a time, and the tests of mounts ran two at a time. No test may be dropped, shortened or given less load, so the only gain is from overlap.

**The choice** (b4e2caa3). `tests/run` puts everything in one queue, longest first, and hands out cores and memory. [tests/README.md](../tests/README.md) has the rules.
A `busy` test has its cores to itself. Up to three that wait share theirs. When the next test does not fit, what comes free is kept for it, or narrow tests would keep a wide one waiting until the end.
Meanwhile tests that wait may join cores that are shared already.

## What was measured

All of this ran on four cores of a busy machine.

| Tests | Their times, added up | Processor time | Result |
|---|---|---|---|
| The 251 scripts that wait, three to each pair of cores | 2,700 s, without two that hung | 460 s | They took 469 s, where a pair each would take 1,350 s |
| The 145 Rust tests of real clusters and mounts, one at a time | 1,385 s | 728 s | Each ran in namespaces of its own, with the load of a small machine |
| 16 of those that only wait, three at a time | 332 s | | They took about 115 s, and none took longer than alone by more than a second |
| Seven programs of pure tests, the simulator's among them | 326 s | 855 s | |

Ten of the scripts and two of the Rust tests failed. Nine of those twelve are about lost locks, whose holders had just begun to be killed, and the tests had not yet been replaced.
One bug had just been fixed, one script failed alone too, and one lacked a file in the copy that it ran from. No failure was traced to sharing.

A replay of the schedule with these times, and with the scripts' own figures, gives:

| Cores | The queue | Note |
|---|---|---|
| 32 | 17 minutes | Its cores are reserved for 94% of that time |
| 8 | 74 minutes | |
| 2 | 130 minutes | It ignores that tests are slower there |

The three builds take about 4,000 s of processor time before that. Busy scripts hold 58% of what the queue reserves, busy Rust tests 22%, the audit 10%, and all that wait 10%.
So the next gain is in busy scripts that in truth only wait. `usage.tsv` shows which, but each must first be seen to catch its bug on shared cores.

## Traps, and wrong guesses

- **A test can take its own cores for the machine.** Under eight cores some Rust tests and the audit lower their load, so four cores each would have weakened them unseen. The Rust tests are now told the size of the whole queue, and each run of the audit gets eight.
- **The product looks too.** On fewer than four cores a busy host does not [go first](a-busy-host-goes-first.md). So Rust tests that wait share four cores, and not two.
- **Not every script that was listed as waiting does.** The first run showed some that use half a core for 35 s, or race. They had had two cores to themselves, and 18 of them keep those.
- **The mutex and the limit of two were to be deleted, and stay.** In the queue each test is a process, so they hold nothing up. Without them a plain `cargo test` would start a cluster for each core.
- **The kernel's own account of a child is no use.** Daemons that die with their namespace are never waited for, and a volume in memory belongs to no process. So the runner samples, which misses much of a test of a second or two.

## Other ways, which were not built

| Way | Why not |
|---|---|
| `cargo nextest` | It can weigh tests, but gives none cores of its own, and would be a second queue beside the scripts' |
| Shorter leases and deadlines in tests | That would test another product |
| Three waiting tests to one core, and not to a pair | It would save about 40 s, and the scripts have only been seen to catch their bugs on two cores |
| A control group for each test, to measure it | It is exact, but needs code for both versions of control groups, and the right to make them |
| Starting tests while the builds end | It would save a minute at most, and compilers would disturb tests that judge time |

**What is still shared.** The disk under `/var/tmp`, and the kernel's count of pinned pages, are the whole machine's. Rust tests now meet other tests' pins and flushes, as the scripts always have.
A test that cannot bear neighbours can ask for more cores than there are, and then runs alone.

## Whole runs

On 32 cores, with the libraries from outside already built. Both passed.

| Commit | Tests | Builds | The queue | In all |
|---|---|---|---|---|
| 3be1b59, with guessed needs | 616 | 3.6 minutes | 13.9 | 17.6 |
| 6bec3af, with needs renewed from that run | 637 | 2.4 | 16.6 | 19.0 |

We expected the renewed needs to shorten the queue. It was longer, and 21 more tests do not seem enough to explain that. The cause has not been traced.
