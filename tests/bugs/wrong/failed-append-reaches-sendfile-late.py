# needs: kind=waits cores=2 seconds=32
"""A host's own append gives EIO, since it cannot tell a reader's node. That kernel's size, by which `sendfile` goes, grows after the call has failed.
Right: once a call has failed, it changes nothing more."""
from failed_appends import *


def main() -> bool:
    files = open_hot_log()
    reader = os.open(M[3] + "/log", os.O_RDONLY)
    with failed_appends(files):
        first = kernels_size(reader)
    log = read_log_when_settled()
    print(f"the reader's kernel had {first} bytes after the failure, and the file now has {len(log)}")
    return first < len(log)


run(main)
