+++
status = "fixed"
+++

# NFS-Ganesha ignores a new mask on a file that it has open

## How it shows

It is what is left of [a wider bug](ganesha-misreads-mask.md), and was found while attacking that fix. A user read the file by version 3 just after the change, and was refused 3 s later.

## The cause

The node refuses Ganesha's opens, and Ganesha reads the list through the descriptor that it has.

## What was considered

Failing the handles that Ganesha has of such a file.

## The fix

On a gateway's mount every read and write reaches the node, which judges it as it does an open.

## The test

[`ganesha-misreads-new-mask`](../../tests/bugs/users/ganesha-misreads-new-mask.py) fails without that.
