# needs: kind=waits cores=2 seconds=32
"""A write to a hot file gives EIO, since its host and the masters are away, and takes effect after they are back.
Right: once a call has failed, it changes nothing more. So only the host's own append can be in the file, and the first `stat` that succeeds shows it."""
from failed_appends import *


def main() -> bool:
    files, sizes = open_hot_log(), []
    with failed_appends(files):
        pass
    for file in files:
        until(lambda: not isinstance(status := attempt(os.fstat, file), str) and not sizes.append(status.st_size))
    log = read_log_when_settled()
    print(f"the first sizes were {sizes}, and the file now has {len(log)} bytes, with {log.strip(b'.')}")
    return log.count(b"<") > 1 or any(size != len(log) for size in sizes)


run(main)
