# needs: kind=waits cores=2 seconds=8 gigabytes=1
"""A read into a mapping has its page pinned while the daemon is restarted, and stores to it afterwards. Right: the store is kept, even if nothing shows the pin."""
from pins import *
def main():
    start_source()
    restart = lambda mapping: gw("restart", "node-0", "--config", DIR).check_returncode()
    return [pinned(read.__name__, read, restart) for read in (read_a_page, read_unseen)] != [(True, KEPT)] * 2
del M[2:]
run(main)
