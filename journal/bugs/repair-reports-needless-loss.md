+++
status = "open"
class = "false-errors"
issue = "**A repair can say that names may have been lost,** for a damaged slot that a test expected to cost nothing. Compare with a backup."
no_test_yet = "Only a seed of the simulator has shown it, and seeds shift with the code."
+++

# A repair reports a possible loss for a damaged slot

`glockworks-sim replay repair 17` failed at b1719299: the repair reported a possible loss for a damaged slot's claims. That seed is not among those of `make test`, and the run has no quota.
It has not been traced, so it is not known whether the repair or the simulator's expectation is wrong, nor whether it is new.
