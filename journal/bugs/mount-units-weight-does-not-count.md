+++
status = "fixed"
+++

# The mount unit's `CPUWeight` did not count

systemd gives a template's instances a slice of their own. So `glockworks-mount@.service` had a weight of 1000 inside a slice that had 100.

The unit now names `system.slice`. That was checked under systemd in a guest, and has no regression test. A mount from fstab still has no weight, and an `oom_score_adj` of 0. What that costs was not measured.
