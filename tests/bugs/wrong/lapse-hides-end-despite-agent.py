# needs: kind=waits cores=2 seconds=15
"""A farm has a fence agent, so no lock leaves a machine that has power. A node's lease lapses, and it hides the ends of its files all the same, behind a size of 2^62.
Right: the kernel keeps the true size."""
from power import *
def main():
    use_agent("true"), save(M[1] + "/log", b"one\n"); log = os.open(M[0] + "/log", os.O_RDONLY)
    lapses = lambda: len(logged("has no lease", "node-0")); before = lapses()
    os.kill(pid("store"), signal.SIGSTOP), until(lambda: lapses() > before)
    is_hidden = within(2, lambda: kernels_size(log) != 4); os.kill(pid("store"), signal.SIGCONT)
    assert os.read(log, 9) == b"one\n"
    return is_hidden
use_nodes(2)
run_unbridged(main, "--size", "1G")
