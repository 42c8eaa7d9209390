+++
status = "open"
class = "false-errors"
issue = "**A healthy node's rename once gave `EIO` after 12 s, while three other nodes failed.** Look whether it took effect, and try again."
no_test_yet = "The recorder met it once, with the seed 86684049, and it has not been traced."
+++

# A rename gave `EIO` after 12 s, beside three failures

## How it shows

[The recorder](../promise-checks.md#at-a2169451) killed two of six nodes, and 2 s later froze a third. It also cut one of the killed machines off from the other nodes.
A rename between two hot directories began on a healthy node just after the kills, and gave `EIO` after 12.0 s. The killed nodes' fencings ended a second later.

Another program's `link` on that node waited as long, and succeeded. The names were right afterwards. P14 allows no such error before 25 s.

    tests/promise-check/run GLOCKWORKS 86684049 25 --device 4096

## The cause

It has not been traced. The node logged only that the frozen peer did not answer.
