+++
status = "fixed"
+++

# `grow --size +3G` grows to 3G

## How it shows

On a volume of 2G the command succeeds and gives 3G. `lvextend`, `truncate` and `qemu-img` would give 5G.

## The cause

Rust's parser of integers takes a plus for a sign.

## The fix

`grow` takes a plus for "this much more", and every other size refuses one. Refusing it in `grow` too would have been as safe, but everybody who types it means the same.

## The test

[`grow-drops-the-plus`](../../tests/bugs/wrong/grow-drops-the-plus.py) shows it on release 0.6.0.
