"""A node's machine: a mount namespace with a boot id and a /run of its own, in which the mount helpers run."""
import contextlib
import os
import signal
import subprocess as sp
import threading
import time
import uuid
from pathlib import Path

import clients

MNT_FORCE, MNT_DETACH = 1, 2


def signal_all(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Machine:
    def __init__(self, folder: str, number: int, address: str, is_hard: bool) -> None:
        self.folder, self.number, self.address, self.is_hard = folder, number, address, is_hard
        self.name, self.mount_point = f"node-{number}", f"{folder}/cluster/mnt/{number}"
        self.programs = folder  # has the mount helpers
        self.switch = threading.RLock()  # held while the machine boots or loses its power
        self.keeper: sp.Popen[bytes] | None = None  # keeps the namespace for as long as there is power
        self.namespace = ""
        self.mounting: sp.Popen[str] | None = None

    def boot(self) -> None:
        boot_id = Path(f"{self.folder}/{self.name}.boot")
        boot_id.write_text(f"{uuid.uuid4()}\n")
        script = f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id && mount -t tmpfs -o mode=755 none /run && echo && exec sleep 9999"
        keeper = sp.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", script], stdout=sp.PIPE)
        assert keeper.stdout and keeper.stdout.readline(), "the machine did not boot"
        self.keeper, self.namespace = keeper, os.readlink(f"/proc/{keeper.pid}/ns/mnt")

    def processes(self, *commands: str) -> list[int]:
        """Those that run one of these commands of the program, or else all. The newest comes first."""
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError):
                if os.readlink(f"/proc/{pid}/ns/mnt") == self.namespace:
                    if not commands or Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1] in commands:
                        found.append(int(pid))
        return sorted(found, reverse=True)

    def daemon(self) -> list[int]:
        """The newest mount's daemon, and then its supervisor."""
        def children(pids: list[int]) -> list[int]:
            with contextlib.suppress(OSError, IndexError):
                return [int(x) for x in Path(f"/proc/{pids[0]}/task/{pids[0]}/children").read_text().split()]
            return []

        daemon = sorted({*children(self.processes("tend"))} & {*self.processes("mount")})
        return daemon + sorted({*children(daemon)} & {*self.processes("supervise")})

    def is_mounted(self) -> bool:
        return f" {self.mount_point} " in Path("/proc/self/mounts").read_text()

    def helper(self, name: str, *words: str) -> sp.Popen[str]:
        """Starts `mount` or `umount` here, after a boot if the machine is off."""
        with self.switch:
            if not self.keeper:
                self.boot()
            assert self.keeper
            command = ["nsenter", "-m", "-t", str(self.keeper.pid), f"{self.programs}/{name}.glockworks", *words]
            helper = sp.Popen(command, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
            with contextlib.suppress(OSError):  # until it has arrived, a cut of the power would miss it
                while helper.poll() is None and os.readlink(f"/proc/{helper.pid}/ns/mnt") != self.namespace:
                    time.sleep(.002)
            return helper

    def mount(self, more: str = "rw") -> sp.Popen[str]:
        cluster = f"{self.folder}/cluster"
        options = f"_netdev,timeout=0,name={self.name},address={self.address},log={cluster}/log/{self.name}.log,{more}" + ",hard" * self.is_hard
        return self.helper("mount", f"{cluster}/{self.name}", self.mount_point, "-o", options)

    def start(self) -> None:
        """Begins to mount, unless a node is running, or is about to be started again."""
        with self.switch:
            if not (self.mounting and self.mounting.poll() is None or self.processes("tend")):
                self.mounting = self.mount()

    def switch_off(self, programs: list[int]) -> None:
        """Nothing here gets to see anything else die."""
        with self.switch:
            signal_all(programs + self.processes(), signal.SIGSTOP)
            signal_all(programs + self.processes(), signal.SIGKILL)
            while True:
                left = self.processes()
                signal_all(left, signal.SIGKILL)
                if not left and not self.is_mounted():
                    break
                clients.libc.umount2(self.mount_point.encode(), MNT_FORCE | MNT_DETACH)
                time.sleep(.02)
            self.keeper, self.namespace = None, ""
