+++
status = "open"
class = "hangs"
issue = "**A member of etcd that rejoins two emptied ones can diverge.**"
no_test_yet = "It needs three members of etcd."
+++

# A member of etcd that rejoins two emptied ones can diverge

## How it shows

A survivor that rejoined two emptied members diverged in 3 of 6 runs. Only the runbook changed.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/testers.md](../testers.md).
It takes several faults. The promises: P85, P114.

## The cause

It has not been traced.
