# needs: kind=busy cores=2 seconds=3
"""A program writes through an io_uring at an old end of a file, and appends through one while another node appends. It never uses an entry again,
but the daemon gave EAGAIN. Right: the write at an old end succeeds, and so does every append through a handle with `O_APPEND`.
An `RWF_APPEND` through another handle may be refused, and then writes nothing."""
from tools import *
import itertools
def main():
    here, there = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND)
    def is_refused(file, data, offset, flags):
        ring = Ring(); ring.prepare_write(file, data, offset, flags), ring.submit()
        result = ring.result(); os.close(ring.file)
        assert result in (4, -errno.EAGAIN)
        return result < 0
    def append():
        for count in itertools.count(): os.write(there, b"t%03d" % (count % 1000))
    os.write(here, b"head"), os.write(there, b"them"); at_old_end = is_refused(here, b"over", 4, 0)
    appending, other = os.open(M[0] + "/log", os.O_WRONLY | os.O_APPEND), fork(append)
    by_handle = sum(is_refused(appending, b"hand", 0, 0) for _ in range(100))
    by_flag = sum(is_refused(here, b"flag", 0, os.RWF_APPEND) for _ in range(100))
    os.kill(other, signal.SIGKILL), os.waitpid(other, 0)
    print(f"the write at an old end {'gave EAGAIN' if at_old_end else 'succeeded'}; of 100 racing appends, {by_handle} gave it with O_APPEND, and {by_flag} with RWF_APPEND")
    log = open(M[2] + "/log", "rb").read(); words = [log[at:at + 4] for at in range(8, len(log), 4)]
    assert (words.count(b"hand"), words.count(b"flag")) == (100 - by_handle, 100 - by_flag)
    theirs = [word for word in words if word not in (b"hand", b"flag")]
    assert theirs == [b"t%03d" % (count % 1000) for count in range(len(theirs))]
    return at_old_end or by_handle
run(main)
