# needs: kind=busy cores=4 seconds=45
"""Two nodes append to some logs, which programs on a busy one follow by `sendfile`. With no fault, that gives zeros in place of a log's last line or two. A later read gives the lines.
Right: no read gives bytes that the file never had (P20, P37). It is a race, so the script tries for 40 s."""
from followed_logs import *


def main() -> bool:
    make_logs(); found = use_logs(0.008, lambda offset, sent: True)
    within(40, lambda: found[0])
    return bool(found[0])


use_nodes(2)
run(main, "--size", "1G")
