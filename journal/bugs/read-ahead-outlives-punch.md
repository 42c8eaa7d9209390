+++
status = "open"
class = "wrong-data"
issue = "**A read just after a punch can give the old bytes**, beside a reader who goes from front to back."
scripts = ["read-ahead-outlives-punch"]
+++

# A read just after a punch can give the old bytes

## How it shows

An independent tester of file contents found it, on release 0.5.0.

A cached read that starts after a punch or a zeroing has returned gives the old bytes. It takes one node and no fault: one program
reads a file from front to back, while another punches a range just ahead of it. The puncher's own next read can get the old bytes too.

Right: the range reads as zeros once `fallocate` has returned. This breaks P3, P19 and P37.

## The cause

By reading: `FileData::change_space` (mount/src/pages/fallocate.rs) drops the file's streams only as its recall begins, and clears the range
when that has ended. Meanwhile the reader's fills below the range make a new stream. `FileData::read_ahead` (pages/requests.rs) does not
look for a punch, and `Data::fill` lends it the punch's own lock, so it fetches the range's old bytes. From `Phase::Held` on,
`fetch_pages` hands those out as if they were fresh, after the kernel's wipe too, until the recall that follows `Phase::Over`.

With CONTROL=1 the reader takes the part below the range from back to front, which makes no stream. MODE=17 tries a zeroing.

## What was tried

Nothing yet.

## The test

[`read-ahead-outlives-punch`](../../tests/bugs/wrong/read-ahead-outlives-punch.py) is expected to fail.
