# needs: kind=waits cores=2 seconds=32
"""A host's own append gives EIO, since it cannot tell a reader's node. That kernel's size, by which `sendfile` goes, grows after the call has failed.
Right: once a call has failed, it changes nothing more. A reader that was told of the append gets the true size back, with no `stat` of its own."""
from failed_appends import *


def main() -> bool:
    files = open_hot_log()
    readers = [os.open(top + "/log", os.O_RDONLY) for top in M]
    with failed_appends(files):
        first = [kernels_size(it) for it in readers]
    log = read_log_when_settled()
    sizes = lambda: [kernels_size(it) for it in readers]
    with contextlib.suppress(TimeoutError): until(lambda: set(sizes()) == {len(log)}, 15)
    print(f"the readers' kernels had {first} bytes after the failure, and have {sizes()} now. The file has {len(log)}")
    return min(first) < len(log) or set(sizes()) != {len(log)}


run(main)
