+++
status = "open"
class = "wrong-data"
issue = "**A crash can keep only the start of an append of over 1,016 KiB or 255 segments**, if that came from an `io_uring` or `io_submit`, or its buffer could not be read within 2 s. Append with `write` or `writev`, or keep records shorter."
no_test_yet = "It is known from reading. A script would be `crash-tears-append-of-one-mib` with `io_submit` in place of `writev`."
+++

# A crash can tear an asynchronous append

This is what remains of [`crash-tears-append-of-one-mib`](crash-tears-append-of-one-mib.md). That fix copies the rest of a call from its caller, which needs the very call to be known. An entry of a ring or a batch may be another write's.
Such an append is written piece by piece, and a commit can fall between two. No fix was tried.
