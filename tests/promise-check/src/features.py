"""Clients for quotas, the immutable flag and checksums. `judge_features.py` judges their records."""
import errno
import fcntl
import json
import os
import struct
import subprocess as sp
from random import Random
from typing import Any

from clients import PAGE, Client, Work, ck, libc, shim

Plan = dict[str, Any]
GET_FLAGS, SET_FLAGS, IMMUTABLE = 0x80086601, 0x40086602, 0x10


class Quota(Work):
    """A tree with a limit on bytes, and one inside it with a limit on files. Each client has its own names, and all together want too much."""
    WRITES, READS = dict(refill=6, toggle=2), dict(cross=1, usage=.3)
    SLOTS, BYTES, FILES = 4, 2 << 20, 6

    @staticmethod
    def tree(group: int | str) -> str:
        return f"quota{group}"

    def setup(self, r: Random) -> None:
        self.path = self.tree(self.key.split(".")[1])
        self.writes, self.reads, self.share, self.think = dict(self.WRITES), dict(self.READS), .9, r.choice([.005, .03, .1])

    def refill(self, c: Client, r: Random) -> None:
        slot, size, how = f"{c.rank}.{r.randrange(self.SLOTS)}", PAGE * r.choice([1, 16, 64, 200]), r.choice(["write", "write", "fallocate"])
        file = c.open(f"{self.path}/{slot}", os.O_WRONLY)
        def pour() -> int:
            return os.pwrite(file, b"q" * size, 0) if how == "write" else ck(libc.fallocate(file, 0, 0, size)) or size
        if not c.call("empty", [slot], lambda: os.ftruncate(file, 0) or os.fsync(file))[0] and r.random() < .8:
            error, taken = c.call("charge", [slot, size, how], pour)
            if not error:
                c.call("fsync", [slot, taken], os.fsync, file)
        c.close(file)

    def toggle(self, c: Client, r: Random) -> None:
        slot = f"few/{c.rank}.{r.randrange(self.SLOTS)}"
        folder = c.open(f"{self.path}/few", os.O_RDONLY)
        if r.random() < .5:
            if not c.call("charge", [slot, 1, "mknod"], os.mknod, slot[4:], dir_fd=folder)[0]:
                c.call("fsync", [slot, 1], os.fsync, folder)
        else:
            c.call("empty", [slot], lambda: os.unlink(slot[4:], dir_fd=folder) or os.fsync(folder))
        c.close(folder)

    def cross(self, c: Client, r: Random) -> None:
        move = r.choice([os.rename, os.link])
        c.call("cross", [move.__name__], move, f"{self.path}/anchor", r.choice(["h0/stray", f"{self.path}/few/stray"]), src_dir_fd=c.root, dst_dir_fd=c.root)

    def usage(self, c: Client, _: Random | None) -> None:
        def ask() -> int:
            done = sp.run([self.plan["binary"], "quota", "get", "--json", f"/proc/{os.getpid()}/fd/{c.root}/{self.path}"], capture_output=True)
            if done.returncode:
                raise OSError(errno.EIO, "it failed")
            return next(x["bytes"] for x in json.loads(done.stdout)["quotas"] if x["bytes_limit"] == self.BYTES)
        c.call("usage", [], ask)

    def final(self) -> None:
        self.usage(self.c, None)


class Sealed(Work):
    """A file or a directory whose immutable flag root keeps setting and clearing, while all try to change it, through old handles too."""
    WRITES, READS = dict(seal=1, write=3, meddle=3), dict(flag=1, peek=1, write=1, meddle=1)

    def setup(self, r: Random) -> None:
        self.is_folder, self.reader, self.writer = r.random() < .4, None, None
        self.writes["seal"] = r.choice([.05, .3, 1])

    def attach(self) -> None:
        self.c.call("setup", [], os.mkdir if self.is_folder else os.mknod, self.path, dir_fd=self.c.root)
        reader = self.c.open(self.path, os.O_RDONLY)
        self.c.call("setup", ["sync"], os.fsync, reader)
        self.reader = reader

    def step(self, may_write: bool) -> None:
        if self.reader is None:
            self.attach()
        super().step(may_write)

    def seal(self, c: Client, r: Random | None) -> None:
        is_set = bool(r and r.random() < .5)
        c.call("seal", [is_set], lambda: fcntl.ioctl(self.reader, SET_FLAGS, struct.pack("q", IMMUTABLE * is_set)) and None)

    def flag(self, c: Client, _: Random | None) -> None:
        c.call("flag", [], lambda: bool(fcntl.ioctl(self.reader, GET_FLAGS, bytes(8))[0] & IMMUTABLE))

    def peek(self, c: Client, _: Random | None) -> None:
        if not self.is_folder:
            c.call("word", [], lambda: int.from_bytes(os.pread(self.reader, 8, 0), "little"))

    def write(self, c: Client, r: Random) -> None:
        if self.is_folder:
            return self.meddle(c, r)
        if self.writer is None:
            self.writer = c.call("meddle", ["open"], os.open, self.path, os.O_WRONLY, dir_fd=c.root)[1]
            if self.writer is not None:
                c.fds.add(self.writer)
        else:
            c.call("meddle", ["write", tag := c.fresh()], os.pwrite, self.writer, tag.to_bytes(8, "little"), 0)

    def meddle(self, c: Client, r: Random) -> None:
        file, name = self.reader, f"n{c.cid}"
        ways = dict(chmod=lambda: os.chmod(file, r.choice([0o700, 0o755])), chown=lambda: os.chown(file, -1, c.fresh()),
                    utime=lambda: os.utime(file, (1, 2)), setxattr=lambda: os.setxattr(file, "user.a", b"a"))
        if self.is_folder:
            ways = dict(ways if r.random() < .2 else {}, create=lambda: os.mknod(name, dir_fd=file), unlink=lambda: os.unlink(name, dir_fd=file))
        else:
            ways |= dict(link=lambda: os.link(self.path, f"{self.path}.{name}", src_dir_fd=c.root, dst_dir_fd=c.root),
                         unlink=lambda: os.unlink(f"{self.path}.{name}", dir_fd=c.root), truncate=lambda: os.truncate(f"/proc/self/fd/{file}", 8))
        c.call("meddle", [how := r.choice(list(ways))], ways[how])

    def final(self) -> None:
        self.attach()
        self.flag(self.c, None)
        self.peek(self.c, None)
        self.seal(self.c, None)  # so that it can be deleted


class Relic(Work):
    """Readers of a file that never changes, whose blocks the fault `rot` spoils on the disk."""
    WRITES = READS = dict(inspect=6, forget=1)
    NAME, BLOCKS = "relic", 128

    @staticmethod
    def block(number: int) -> bytes:
        return b"relic %9d\n" % number * (PAGE // 16)

    def setup(self, r: Random) -> None:
        self.reads = self.writes = dict(self.READS)
        self.think = .002

    def inspect(self, c: Client, r: Random) -> None:
        first, how = r.randrange(self.BLOCKS - 2), r.choice(["read", "direct", "mapping"])
        count, file = 1 if how == "mapping" else r.choice([1, 3]), c.open(self.NAME, os.O_RDONLY | os.O_DIRECT * (how == "direct"))
        def is_right() -> bool:
            if how != "mapping":
                data = os.pread(file, count * PAGE, first * PAGE)
            else:
                address = ck(libc.mmap(0, PAGE, 1, 1, file, first * PAGE))
                word = shim.load(address + 8)
                libc.munmap(address, PAGE, 0)
                if word == -1:
                    raise OSError(errno.EIO, "SIGBUS")
                return word.to_bytes(8, "little") == self.block(first)[8:16]
            return bool(data) and b"".join(map(self.block, range(first, first + count))).startswith(data)
        c.call("inspect", [first, count, how], is_right)
        c.close(file)

    def forget(self, c: Client, _: Random) -> None:
        file = c.open(self.NAME, os.O_RDONLY)
        c.call("advise", [], libc.posix_fadvise, file, 0, 0, os.POSIX_FADV_DONTNEED)
        c.close(file)

    def final(self) -> None:
        for _ in range(50):
            self.inspect(self.c, self.c.r)


KINDS = dict(quota=Quota, sealed=Sealed, relic=Relic)
