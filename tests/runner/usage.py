"""Measures what each test's processes use.

They are sampled, because the kernel tells a parent nothing of the daemons that die with a namespace, nor of a volume in memory.
"""
import collections, contextlib, dataclasses, os, pathlib, threading, time

TICKS, PAGE, GIGABYTE = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE"), 1 << 30
Process = collections.namedtuple("Process", "pid name started ticks memory")


@dataclasses.dataclass
class Usage:
    seconds: float = 0
    #: The most at any one time.
    gigabytes: float = 0
    ticks_by_process: dict = dataclasses.field(default_factory=dict)

    @property
    def processor_seconds(self):
        return sum(self.ticks_by_process.copy().values()) / TICKS


def processes_by_parent():
    children = collections.defaultdict(list)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", errors="replace") as stat:
            name, _, rest = stat.read().partition("(")[2].rpartition(")")
            fields = rest.split()
            # Pages that are shared would count once for each mapping.
            _, resident, shared, *_ = map(int, pathlib.Path(f"/proc/{pid}/statm").read_text().split())
            children[int(fields[1])].append(Process(int(pid), name, fields[19], int(fields[11]) + int(fields[12]), (resident - shared) * PAGE))
    return children


def private_shared_memory(family):
    """What is in the /dev/shm that a script's rig has mounted. Only `unshare` is asked, since others may have their root on a stuck mount."""
    used = {}
    for path in (f"/proc/{process.pid}/root/dev/shm" for process in family if process.name == "unshare"):
        with contextlib.suppress(OSError):
            space = os.statvfs(path)
            used[os.stat(path).st_dev] = (space.f_blocks - space.f_bfree) * space.f_frsize
    used.pop(os.stat("/dev/shm").st_dev, None)
    return sum(used.values())


class Meter:
    """It has a thread of its own, because a look at a stuck process can block."""

    def __init__(self):
        self.watched = {}
        threading.Thread(target=self.sample_for_ever, daemon=True).start()

    def watch(self, pid):
        self.watched[pid] = Usage()

    def take(self, pid, seconds):
        return dataclasses.replace(self.watched.pop(pid), seconds=seconds)

    def sample_for_ever(self):
        while True:
            time.sleep(1)
            children = processes_by_parent()
            tests = {process.pid: process for process in children[os.getpid()]}
            for pid, usage in self.watched.copy().items():
                family = [tests[pid]] if pid in tests else []
                for process in family:
                    family += children.pop(process.pid, [])
                usage.ticks_by_process.update({(process.pid, process.started): process.ticks for process in family})
                memory = sum(process.memory for process in family) + private_shared_memory(family)
                usage.gigabytes = max(usage.gigabytes, memory / GIGABYTE)
