# A rename gives `ESTALE`

**This bug is open.**

## How it shows

A rename gives `ESTALE` as its node is fenced. Try again.

## The cause

It is not traced.

The background is in [A second pass that cannot lose](a-second-pass-that-cannot-lose.md).

## What was tried

Nothing has been tried.

## The test

[`fenced-rename-gives-estale`](../tests/bugs/wrong/fenced-rename-gives-estale.py) is expected to fail.
