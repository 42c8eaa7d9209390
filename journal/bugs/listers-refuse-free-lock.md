+++
status = "open"
class = "false-errors"
issue = "**`flock -n` on a directory often fails while another node lists it without a pause.** Wait for the lock, or lock a file in the directory."
races = ["listers-refuse-free-lock"]
+++

# A loop of listings makes another node's `flock -n` fail

It came with [the guards of listings](listing-handle-lock-two-holders.md). Beside a loop of `os.listdir`, 68 of 100 runs were refused. Beside a shell's loop of `ls`, none of 300 was. The manual allows the refusal.

A node that wants the turn asks each holder once to offer it, and then tries once more. The next listing has taken it by then.

**Next:** a node that has been asked for a directory's turn could take none for a listing during the next 50 ms. It must remember that after the directory is closed.
