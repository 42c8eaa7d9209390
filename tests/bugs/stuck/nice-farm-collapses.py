# needs: kind=busy cores=4 seconds=32 gigabytes=7
"""Many nodes share two overloaded cores. The same short render is done twice, the second time at a niceness of 10. Nothing else wants those cores,
but the render now takes over twice as long. Right: it takes about as long."""
from watch import *
NODES, PROCESSES, CORES = 20, 500, sorted(os.sched_getaffinity(0))
def render(niceness, patience):
    """How many seconds it took, or None if it had not ended."""
    command = ["taskset", "-c", ",".join(map(str, CORES[:2])), "nice", "-n", str(niceness), BIN, "bench", "render"]
    job = subprocess.Popen([*command, "--procs", str(PROCESSES), "--seconds", "1", "--textures", "16", *M], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    began = time.monotonic()
    return time.monotonic() - began if within(patience, lambda: job.poll() is not None) else None
def relieve():
    """Leaving would otherwise take a minute. The script has process numbers of its own, so these are all its cluster's."""
    for task in glob.glob("/proc/[0-9]*/task/*"):
        thread = int(os.path.basename(task)); attempt(os.setpriority, os.PRIO_PROCESS, thread, 0), attempt(os.sched_setaffinity, thread, CORES)
def main():
    os.sched_setaffinity(0, CORES[2:] or CORES)
    usual = render(0, 12); nice = usual and render(10, 2 * usual); relieve()
    print(f"seconds as usual: {usual}; when nice: {nice}")
    return usual and not nice
os.sched_setaffinity(0, CORES[:2]); os.environ["TMPDIR"] = "/dev/shm"
use_nodes(NODES)
run(main)
