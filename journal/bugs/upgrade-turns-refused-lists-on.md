+++
status = "fixed"
+++

# `glockworks upgrade` turns lists on for a volume that was made with `--no-access-lists`

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

`glockworks upgrade` turns access control lists on, for good, on a volume that was formatted with `--no-access-lists`.

The changelog has every farm run `upgrade` to go from 0.4.0 to 0.5.0, and says that it turns lists on only for "a volume from before 0.4.0".
Right: a volume from `format --no-access-lists` "refuses lists with EOPNOTSUPP, and has none of that cost" (semantics.md, and the exception to P160). Only a new format undoes it.

## The cause

`Features::renewed` (crates/format/src/features.rs) sets every bit of a new volume, and nothing records that this one was left out on purpose.
With CONTROL=1 `upgrade` is not run.

## The fix

`format --no-access-lists` sets a compatible feature bit, and `upgrade` heeds it unless it has `--access-lists`. A first version left no way to turn lists on, which `older-volume-takes-lists` caught. That script now gives the flag.

## The cost

A volume that 0.4.0 or 0.5.0 made has no such bit, and cannot be told from one of 0.3.0. This release needs no `upgrade`, so do not run it there.

## The test

A script showed it on release 0.5.0. It went with the option, since [no volume is without lists now](listless-volume-widens-access.md).
