+++
status = "limit"
class = "wrong-data"
issue = "**A write through an `io_uring` that races another node's growth gives `EAGAIN`**, unless it appends through a handle with `O_APPEND`. An `RWF_NOAPPEND` write through such a handle can be appended if its entry is used again at once. Append with `O_APPEND`, and write at offsets through another handle."
races = ["racing-ring-append-is-refused"]
+++

# A write through an `io_uring` that races a growth is in doubt

## How it shows

A write through an `io_uring` begins at the file's end, and another node changes the size before it is done.

- A write at an offset gives `EAGAIN`. So does an `RWF_APPEND` write whose entry has been used again, or whose file is registered with the ring. The next try succeeds, unless it races too.
- A write at an offset is appended, if its entry has been used again, and one of the program's rings has an append to the same file with the same length and the same first 4,096 bytes.
  For a write of 1 MiB or 256 segments, a longer append will do.

If every handle here has `O_APPEND`, `RWF_NOAPPEND` at an old end gives `EAGAIN` once even without a race. If an entry has been used again, `RWF_NOAPPEND` can give `EOPNOTSUPP`, and a direct read into a mapping `EAGAIN`.

## The cause

A request [carries neither the call's flags nor its buffer](../what-a-request-leaves-out.md). `generic_write_checks` turns an append into an offset, and `fuse_write_flags`
passes on only the handle's flags, with `O_DSYNC` and `O_SYNC`.

## What was tried

Believing every entry [lost data](reused-ring-entry-overwrites-append.md). Believing none [failed most racing appends](ring-write-gives-eagain.md), which is far commoner than the misplaced write above.

No reading of the ring can be right in every race. Take an append whose entry has been filled in again with a write of the same bytes at the old end, and that write by itself with its entry intact.
The request, the entries, the buffer and the ring's counters are the same in both, since filling an entry in moves no counter. The right results differ. The same holds the other way round.

Nor can the kernel be made to start the write again from a fresh size. A reply of no bytes was tried, and the program still got `EAGAIN`. `io_write` turns a short write into `EAGAIN`, `io_rw_should_reissue` refuses to repeat the work of a ring's worker,
and `io_wq_submit_work` tries again after a try that may block only for a ring that polls its device. Only a write with `O_DIRECT` has [an earlier try](direct-ring-append-is-torn.md), which is repeated.
An append and a write past the end also take the same lock, in `fuse_dio_lock`.

No fix is left to try within FUSE. A BPF program could read the flags from the kernel's own structures. Retiring the old ends of logs too would cure `RWF_NOAPPEND`, at the price of a request on every appending node for each append.

A second reader checked `io_write`, `io_rw_should_reissue`, `io_wq_submit_work` and `fuse_dio_lock` against the source of Linux 6, and agrees that no reading of the ring is always right.
That reader [narrowed the misplaced write](longer-ring-entry-misplaces-write.md), and would keep the rest of the trade. It needs a program that both appends to a file and writes the same bytes at its very end while another node extends it,
and whose ring comes round before the write arrives. The error that it replaces met most racing appends of programs that do none of that.

## The verdict

The trade was reversed, since a clear error is better than a rare write in the wrong place. No entry of a ring makes a write append any more, and buffers are no longer compared.
The misplaced write now gives `EAGAIN`. So did 93 and 95 of 100 racing `RWF_APPEND` writes through a ring, and such programs must open the file with `O_APPEND`.

By reading, two wrong answers are left, and FUSE allows no fix for them. `RWF_NOAPPEND` through an entry that is used again at once can be appended.
And of two ring appends with `O_DIRECT` and the same bytes, one can be taken for the other's refused piece.

## Why it is a limit

No right answer can be had, as shown above. The only clear error is `EAGAIN` for every ring write that races, through a handle with `O_APPEND` too. That was built in 649758ac, and reverted.

| 200 appends through a ring and `O_APPEND`, beside one other node's | Refused |
|---|---|
| As it is | 0 |
| With 649758ac | 158 |

A log that all nodes share is raced at nearly every append, so trying again does not help. That stops the main job, appending to shared logs, for any program whose runtime writes through a ring. The manual of 0.6.0 told those to use `O_APPEND`.
Programs that call `write` are not affected either way. Nor does it cure the second wrong answer.

What it would buy is one write that is appended in place of overwriting, and so destroys nothing. That needs `RWF_NOAPPEND` on a handle with `O_APPEND`, at the very end of the file, in a race, through an entry that is used again at once.

## The test

[`racing-ring-append-is-refused`](../../tests/bugs/wrong/racing-ring-append-is-refused.py) is expected to fail, and `racing-ring-write-is-in-doubt` guards against the misplaced write.
`intact-ring-entry-gives-eagain` required racing `RWF_APPEND` writes to succeed. That half became the first script. It now requires that of `O_APPEND`, and checks every word of the file.
