+++
status = "open"
class = "false-errors"
issue = "**Plain reads give `EIO` beside a large punch through `O_RDWR`**."
scripts = ["punch-fails-plain-readers"]
+++

# Plain reads give `EIO` beside a large punch through `O_RDWR`

## How it shows

An independent tester of file contents found it, on release 0.5.0.

Plain `read`s through `O_RDONLY` give `EIO`, and a punch takes 2.5 s, if the punch covers a part of the file that programs on the same
node are reading through. Nothing is mapped, nobody is starved, and there is no fault. The puncher has `O_RDWR`, as `fallocate -p` has.

Right: the reads give old bytes or zeros, and the punch takes milliseconds. This breaks P14, P19 and P37.

## The cause

By reading: `FileData::wait_for_punch` (mount/src/pages/fallocate.rs). While any handle has `O_RDWR`, it holds each fill in the range for
`USUAL_WIPE`, 20 ms, to let the wipe end. But the kernel's wipe waits for that fill's pages, and goes on until the range is empty. The
readers have asked for their next pages by then, so it follows them at 20 ms a step. After `LONGEST_HOLD` the fills are failed.

With CONTROL=1 the puncher has `O_WRONLY`.

## What was tried

Nothing yet.

## The test

[`punch-fails-plain-readers`](../../tests/bugs/answers/punch-fails-plain-readers.py) is expected to fail.
