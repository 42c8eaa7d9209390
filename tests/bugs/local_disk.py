"""ext4 and XFS on loop devices, for scripts which show that a local file system gives the same answers as Glockworks.
The mounts are in the script's own namespace, and their devices are freed when it ends."""
from tools import *
from typing import Callable, Iterator, TypeVar

KINDS = ("ext4", "xfs")
# ext4 would otherwise go on writing its tables in the background.
MKFS = {"ext4": ["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0"], "xfs": ["mkfs.xfs", "-q"]}
FS_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_LOG = 0x8004587D, 2
Outcome = TypeVar("Outcome")


def _must(*words: str) -> None:
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL, timeout=120)


class LocalDisk:
    """A new file system, mounted at `top`. Its image is a sparse file on a tmpfs that is smaller than itself."""

    def __init__(self, kind: str) -> None:
        self.kind = kind
        self.top, self._under = tempfile.mkdtemp(dir="/dev/shm"), tempfile.mkdtemp(dir="/dev/shm")
        self._image, self._filler = self._under + "/image", self._under + "/filler"
        _must("mount", "-t", "tmpfs", "-o", "size=200m", "none", self._under)
        _must("truncate", "--size", "400m", self._image)
        _must(*MKFS[kind], self._image)
        self._mount()

    def _mount(self) -> None:
        _must("mount", "-o", "loop", self._image, self.top)

    def shut_down(self) -> None:
        """Nothing more reaches the disk, as after a power cut. The dead mount stays, and so do its open files."""
        top = os.open(self.top, os.O_RDONLY)
        fcntl.ioctl(top, FS_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_LOG))
        os.close(top)

    def fail_over(self) -> str:
        """Shuts it down, and returns where its disk has been mounted anew, as another machine would."""
        self.shut_down()
        # `mount` would take the first loop device again, and so find the dead file system.
        device = subprocess.check_output(["losetup", "--find", "--show", self._image], text=True).strip()
        other = tempfile.mkdtemp(dir="/dev/shm")
        try:
            _must("mount", *(["-o", "nouuid"] if self.kind == "xfs" else []), device, other)
        finally:
            _must("losetup", "--detach", device)
        return other

    def crash_after(self, work: Callable[[], object]) -> None:
        """A child does the work and crashes the file system, with whatever it has left open. Returns once that is mounted again.
        The script itself must have nothing open there."""
        def work_and_crash() -> None:
            _kept_open = work()
            self.shut_down()
        assert wait(fork(work_and_crash)) == 0
        _must("umount", self.top)
        self._mount()

    @contextlib.contextmanager
    def refusing_writes(self) -> Iterator[None]:
        """Meanwhile the device fails each write to a sector that was never written, as a thin volume does when its pool is full."""
        with open(self._filler, "wb", buffering=0) as filler:
            while attempt(filler.write, bytes(1 << 20)) != "ENOSPC":
                pass
        try:
            yield
        finally:
            os.unlink(self._filler)

    def remove(self) -> None:
        _must("umount", "--lazy", self.top, self._under)


def on_local_disks(case: Callable[[LocalDisk], Outcome]) -> dict[str, Outcome]:
    """What the case returns on a new file system of each kind."""
    outcomes = {}
    for kind in KINDS:
        disk = LocalDisk(kind)
        outcomes[kind] = case(disk)
        disk.remove()
    return outcomes


def differs_from_local_disks(ours: Outcome, case: Callable[[LocalDisk], Outcome]) -> bool:
    """A script's verdict: whether Glockworks' outcome is one that neither ext4 nor XFS gives."""
    theirs = on_local_disks(case)
    print("outcomes:", {"glockworks": ours, **theirs})
    return ours not in theirs.values()
