+++
status = "open"
class = "false-errors"
issue = "**Before Linux 6.6, a `write` through `O_RDWR` that lasts over 2.5 s can be cut short**, if a program on its node is reading the same part of the file. Write the rest again, or open with `O_WRONLY`."
no_test_yet = "The guest test in dc6b92a4 shows it on 6.1, but not in every run."
+++

# A long cached write is cut short

An [independent tester](../testers.md#the-hot-path-of-040) found it by reading, and showed it with no fault, under `tests/guest/in-real-time`.

One program makes a file of 96 MiB with `ftruncate`, and overwrites it with one `pwrite`, which takes about 5 s there. Three others on its node read random pages of it.

| Linux | Commit | The readers use | Writes cut short |
|---|---|---|---|
| 6.1 | e003320e | A mapping | 5 of 6, at 20 to 51 MiB |
| 6.1 | e003320e | `pread` | 3 of 3, at 67 to 84 MiB |
| 6.1 | 241c3143 | `pread` | 0 of 3 |
| 6.12 | e003320e | A mapping | 0 of 3 |

The bytes just after the returned count were still the old ones. So only a program that ignores the count loses data.

By reading, `hold_for` in `pages/cached_writes.rs` ends its hold 2.5 s after it took it, however many pieces have landed since. That limit was meant for a writer that stands still.
`land_piece` then fails the next piece if any of its pages has been filled. A fix could let the hold go between two pieces, when nothing has been copied, and take it again before the answer.
