+++
status = "open"
class = "users"
issue = "**Files that are moved onto a volume without lists can be read by users whom those barred.**"
no_test_yet = "It needs a volume from `format --no-access-lists`, and `mv`."
+++

# Files that are moved onto a volume without lists can be read by users whom those barred

## How it shows

Files moved onto a volume without lists can be read by users whom those barred.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/semantics.md](../../docs/semantics.md).
It takes plain use. The promises: P91; P160 allows it.

## What is left to try

Remove `--no-access-lists`, and demand the upgrade.
