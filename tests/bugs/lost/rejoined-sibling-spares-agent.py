# needs: kind=waits cores=2 seconds=50
"""A farm has a fence agent that fails for now, and one machine has two mounts. The first mount's three processes are killed together, and its locks rightly stay.
Then the second mount stalls past its lease, is fenced, and joins again. It names the first as its predecessor, so the locks move, and a mapping shows old data for good.
Right: the locks stay until the agent succeeds."""
from power import *
CONFIG, FIRST, SECOND = DIR + "/cluster.toml", "/dev/shm/first", "/dev/shm/second"


def mount(path):
    os.mkdir(path); subprocess.Popen([BIN, "mount", path, "--config", CONFIG, "--address=127.9.9.1"], env={**os.environ, "RIG_MARK": path}, stderr=subprocess.DEVNULL)
    marked = lambda: [int(it.split("/")[2]) for it in glob.glob("/proc/[0-9]*/environ") if f"RIG_MARK={path}" in attempt(lambda: open(it, errors="replace").read())]
    until(lambda: os.path.ismount(path) and len(marked()) == 3); time.sleep(0.5)
    return marked()


def main():
    use_agent("false"); first, second = mount(FIRST), mount(SECOND); save(M[0] + "/file", b"old")
    view = mmap.mmap(os.open(FIRST + "/file", os.O_RDONLY), 3, prot=mmap.PROT_READ); assert view[:3] == b"old"
    signal_all(first, signal.SIGSTOP), signal_all(first, signal.SIGKILL)
    signal_all(second, signal.SIGSTOP), time.sleep(14), signal_all(second, signal.SIGCONT)
    error = attempt(save, M[0] + "/file", b"new"); time.sleep(3); print("the write:", error or "confirmed", "the mapping:", view[:3])
    return not error and view[:3] == b"old"


run(main, "--size", "1G")
