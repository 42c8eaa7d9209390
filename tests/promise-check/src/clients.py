"""The recorder: client processes that work on real mounts, and log every call before and after it.

A *group* of clients works on one *key* (a file, a few names, a small tree) at a time, and moves to a new key
every `period` seconds. Each key draws its own mix of calls, so that objects are young, turn hot, and cool.
"""
import ctypes as C, errno, fcntl, json, mmap, os, random, signal, stat, struct, time, zlib
from array import array

now = time.monotonic
libc = C.CDLL(None, use_errno=True)
libc.mmap.restype = C.c_long
libc.mmap.argtypes = [C.c_long, C.c_long, C.c_int, C.c_int, C.c_int, C.c_long]
for f in (libc.munmap, libc.msync, libc.madvise):
    f.argtypes = [C.c_long, C.c_long, C.c_int]
libc.fallocate.argtypes = [C.c_int, C.c_int, C.c_long, C.c_long]
shim = C.CDLL(os.environ["AUDIT_SHIM"])
shim.load.restype = shim.swap.restype = C.c_int64
shim.load.argtypes, shim.swap.argtypes = [C.c_long], [C.c_long, C.c_int64]
shim.ring.restype, shim.ring.argtypes = C.c_long, [C.c_int, C.c_int, C.c_char_p, C.c_long, C.c_long, C.c_int]
libc.posix_fadvise.argtypes = [C.c_int, C.c_long, C.c_long, C.c_int]
libc.pread.argtypes = [C.c_int, C.c_long, C.c_long, C.c_long]

if os.environ.get("AUDIT_FAKE_FSYNC"):  # for `selftest`: the record then says that data was synced which was not
    os.fsync = os.fdatasync = libc.syncfs = lambda fd: None

BROKEN = {"EIO", "ENOTCONN", "ECONNABORTED", "ENOLCK", "errno 512"}  # the call may or may not have taken effect
PAGE, SHARED, FIXED = 4096, 3, 40  # All groups use the SHARED directories w/h0.., each of which has FIXED lasting names.
USER = 1000  # Some groups run as this user, and not as root.


class Broken(Exception):
    pass


def ck(r):
    if r == -1:
        e = C.get_errno()
        raise OSError(e, os.strerror(e))
    return r


def ring(fd, data, off, flags=0):
    """Through an io_uring, writes those bytes or reads that many."""
    writes = isinstance(data, bytes)
    buffer = data if writes else C.create_string_buffer(data)
    n = shim.ring(writes, fd, buffer, len(buffer), off, flags)
    if n < 0:
        raise OSError(-n, os.strerror(-n))
    return n if writes else buffer.raw[:n]


def spliced(fd, data, off):
    m = os.memfd_create("x")
    try:
        os.write(m, data), os.lseek(fd, off, 0)
        return os.sendfile(fd, m, 0, min(len(data), 32768))
    finally:
        os.close(m)


def add(how, fd, pieces):
    """Appends: through O_APPEND, or by asking for it in the call, or by asking for it in an io_uring."""
    return os.writev(fd, pieces) if how == "append" else ring(fd, b"".join(pieces), 0, os.RWF_APPEND) if how == "ring" else \
        os.pwritev(fd, pieces, 0, os.RWF_APPEND)


def ofd(fd, command, kind, whence, start, n):
    return struct.unpack("hhqqi4x", fcntl.fcntl(fd, command, struct.pack("hhqqi4x", kind, whence, start, n, 0)))


def become_user():
    """Keeps only CAP_SETGID, since inodes are labelled with group ids."""
    os.setgroups([]), libc.prctl(8, 1, 0, 0, 0), os.setuid(USER), libc.prctl(4, 1, 0, 0, 0)
    ck(libc.capset(struct.pack("Ii", 0x20080522, 0), struct.pack("6I", 1 << 6, 1 << 6, 0, 0, 0, 0)))


def rename2(fa, a, fb, b, flags):
    ck(libc.renameat2(fa, a.encode(), fb, b.encode(), flags))


def listing(at, path):
    fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=at)
    try:
        with os.scandir(fd) as entries:
            return [(e.name, e.inode()) for e in entries]
    finally:
        os.close(fd)


def swarm(r, weights):
    """A random subset of the calls, with random weights."""
    keep = r.choice([.3, .5, .8, 1])
    return {k: w * r.choice([1, 1, 4]) for k, w in weights.items() if r.random() < keep}


class Client:
    def __init__(s, plan, cid, node, group, rank):
        s.plan, s.cid, s.node, s.group, s.rank = plan, cid, node, group, rank
        s.r, s.seq, s.root, s.fds, s.key = random.Random(f"{plan['seed']}/{cid}"), 0, None, set(), "-"
        s.out = os.open(f"{plan['record']}/c{cid}.n{node}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.umask(0)
        shim.arm()
        with open(f"{plan['record']}/../board", "a+b") as board:  # each publisher's newest slot
            board.truncate(1 << 16)
            s.board = memoryview(mmap.mmap(board.fileno(), 0)).cast("q")
        group and group["user"] and become_user()

    def call(s, op, args, fn, *a, **k):
        """Records a call. Returns (error name or None, result)."""
        os.write(s.out, json.dumps([now(), s.key, op, args]).encode() + b"\n")
        try:
            err, res = None, fn(*a, **k)
        except OSError as e:
            err, res = errno.errorcode.get(e.errno, f"errno {e.errno}"), None
        os.write(s.out, json.dumps([now(), err, res]).encode() + b"\n")
        if err in BROKEN and op != "close":
            raise Broken
        return err, res

    def fresh(s):
        s.seq += 1
        return s.cid << 20 | s.seq

    def open(s, path, flags, at=None):
        err, fd = s.call("open", [path, flags], os.open, path, flags, 0o644, dir_fd=s.root if at is None else at)
        if err:
            raise Broken
        s.fds.add(fd)
        return fd

    def close(s, fd):
        s.fds.discard(fd)
        s.call("close", ["writable"] * (fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY), os.close, fd)

    def connect(s):
        """Waits until the node answers. Never mistakes the folder under the mount for the volume."""
        while s.root is None and now() < s.plan["end"]:
            def attempt():
                fd = os.open(f"{s.plan['mounts'][s.node]}/w", os.O_RDONLY | os.O_DIRECTORY)
                try:
                    os.stat("h0", dir_fd=fd)
                except OSError:
                    os.close(fd)
                    raise
                return fd
            try:
                s.root = s.call("connect", [], attempt)[1]
            except Broken:
                pass
            if s.root is None:
                time.sleep(.1)

    def release(s, work):
        try:
            s.group and work.part(s, s.r)
        except Broken:
            pass
        work.drop()
        for fd in list(s.fds):
            s.close(fd)

    def persist(s, work, step, may_write=False):
        """Takes a step. After one that failed or was held up, it mostly goes on for a while with the same handles, through any errors."""
        began, broken = now(), False
        try:
            step(may_write)
        except Broken:
            broken = True
        if (broken or now() > began + 1.5) and not isinstance(work, Locks) and s.r.random() < .7:
            gap, errors, writes = s.r.choice([.002, .03, .15]), 0, s.r.choice([0, .3, 1])
            work.reads, usual = (work.READS if s.r.random() < .5 else work.reads), work.reads
            work.reads = {k: v for k, v in work.reads.items() if k not in s.plan["without"]}
            for _ in range(30):
                try:
                    errors < 12 and now() < began + 60 and step(errors < 4 and s.r.random() < writes)
                except Broken:
                    broken, errors = True, errors + 1
                time.sleep(gap * s.r.random())
            work.reads = usual
        if broken:
            raise Broken

    def must_stop(s) -> bool:
        """At the end of the run, or because its node is about to be unmounted."""
        return now() >= s.plan["end"] or os.path.exists(s.plan["stop"]) or os.path.exists(f"{s.plan['stop']}.{s.node}")

    def run(s):
        g, work = s.group, None
        signal.signal(signal.SIGALRM, lambda *_: None)
        if g["signals"]:  # like a profiler's ticks: a local file system never gives EINTR for these
            signal.setitimer(signal.ITIMER_REAL, .003, .003)
        while not s.must_stop():
            try:
                s.connect()
                if s.root is None:
                    break
                t = now() - s.plan["start"]
                key = f"{g['kind']}.{g['id']}.{int(t / g['period'])}"
                if work is None or key != s.key:
                    work and s.release(work)
                    s.key = key
                    work = KINDS[g["kind"]](s.plan, key, s)
                if s.rank >= g.get("writers", 1000):
                    s.persist(work, lambda _: work.watch(s, s.r)), time.sleep(.004 * s.r.expovariate(1))
                    continue
                # In each slice of time all write, or one does, or all read, or one works alone.
                p = random.Random(f"{s.plan['seed']}/{key}/{int(t / work.slice)}")
                phase, one = p.choice(work.phases), p.randrange(g.get("writers", len(g["nodes"])))
                if phase == "alone" and s.rank != one:
                    time.sleep(.005)
                    continue
                s.persist(work, work.step, phase != "read" and (phase != "one" or s.rank == one) and s.rank not in work.readers)
                pause = work.think * s.r.expovariate(1)
                if pause > .0001:
                    time.sleep(pause)
            except Broken:
                work and s.release(work)
                work = None
                s.close(s.root)
                s.root = None
                time.sleep(.1)
        work and s.release(work)
        signal.setitimer(signal.ITIMER_REAL, 0)

    def final(s, keys):
        s.connect()
        for s.key in keys:
            work = KINDS[s.key.split(".")[0]](s.plan, s.key, s)
            try:
                work.final()
            except Broken:
                pass
            s.release(work)


class Work:
    WATCH = []

    def __init__(w, plan, key, c=None):
        w.c, w.key, w.plan = c, key, plan
        r = w.shape = random.Random(f"{plan['seed']}/{key}")
        w.think = r.choice([0, .0003, .001, .003, .003, .02, .1]) + plan["think"]
        w.slice = r.choice([.03, .2, 1, 3])
        w.phases = r.choice([["all"], ["all"], ["all", "read"], ["all", "alone"], ["one"], ["alone"], ["all", "one", "read", "alone"]])
        w.readers = {i for i in range(1, 16) if r.random() < .2}
        w.path = f"h{r.randrange(SHARED)}/{key}"
        w.writes, w.reads = swarm(r, w.WRITES), swarm(r, w.READS) or w.READS
        w.writes = w.writes or dict(w.WRITES)
        w.share = r.choice([.2, .5, .8])
        group = plan["groups"][int(key.split(".")[1])]
        w.forgetful = r.choice([0, 0, 0, .003, .03]) * plan["real"] * (not group["user"]) * ("evict" not in plan["without"])
        w.user, w.rings = group["user"], r.random() < .15 and "ring" not in plan["without"]
        if len(set(group["nodes"])) == 1:
            w.think, w.phases, w.share = .002, ["all"], .8
            w.writes.update({op: 2 for op in ("fsync", "msync", "syncdirs") if op in w.WRITES and r.random() < .7})
        w.setup(r)
        if "writers" in group:
            w.think, w.readers, w.orphan = r.choice([.005, .02, .1, .4]), set(), False
        for op in plan["without"] + ["chown"] * w.user:
            w.writes.pop(op, None)
            w.reads = {k: v for k, v in w.reads.items() if k != op} or {"nothing": 1}
        w.writes = w.writes or w.reads

    def step(w, may_write):
        if w.c.r.random() < w.forgetful:  # a remount that changes nothing makes the kernel drop its unused names and inodes, as when memory is short
            w.c.call("evict", [], libc.mount, None, w.plan["mounts"][w.c.node].encode(), None, 32 | 2 | 4, None)
        if w.c.cid % 5 == 0 and w.plan["real"] and not isinstance(w, Locks) and now() > getattr(w.c, "rested", 0) + 1.5:  # so that some calls begin late in a fault
            time.sleep(w.c.r.uniform(2, 4))
            w.c.rested = now()
        mix = w.writes if may_write and w.c.r.random() < w.share else w.reads
        getattr(w, w.c.r.choices(list(mix), list(mix.values()))[0])(w.c, w.c.r)

    def watch(w, c, r):
        w.forgetful, w.reads = 0, {random.Random(f"{w.plan['seed']}/{c.rank}/{w.key}").choice(w.WATCH): 1}
        w.step(False)

    def nothing(w, c, r):
        time.sleep(.001)

    def syncfs(w, c, r):
        c.call("syncfs", [0], lambda: ck(libc.syncfs(c.root)))

    def part(w, c, r):
        """The last thing done on a key, which is often just after a fault."""

    def drop(w):
        pass


class File(Work):
    """One file: a size, some 8-byte cells, and attributes. Every word written is a tag: key's hash, client, number."""
    WRITES = dict(write=4, bigwrite=1, mswap=4, truncate=1, otrunc=.3, fallocate=1, punch=1, append=1, fsync=1, msync=.5,
                  chmod=.5, chown=.5, utime=.5, setxattr=.5, mstore=.5, pinned=.3, syncfs=.05)
    READS = dict(read=4, bigread=1, mload=3, fstat=1, stat=1, seekend=.5, sendfile=.5, getxattr=.5, reopen=.3, unmap=.1,
                 lockend=.5, fionread=.2, seekdata=.5, advise=.5, copy=.3)
    WATCH = "mload mload mload read sendfile sendfile fstat stat seekend getxattr".split()

    def setup(w, r):
        pages = r.choice([[0], [0, 1], [0, 1, 2], [0, 3, 17], [1, 31, 32], [0, 255, 256], [2, 300, 1 << 20]])
        w.mapped = [p * PAGE for p in pages]  # stored to through mappings: first in their page, so never past the end
        w.cells = sorted(w.mapped + [p * PAGE + r.choice([8, 64, 512, 2048, 4088]) for p in pages])
        w.marks = sorted({0, *w.cells, *(x + 8 for x in w.cells), *(x + PAGE for x in w.mapped)})
        w.hash = zlib.crc32(w.key.encode()) % 0x3fffff + 1
        w.h, w.maps, w.flags = {}, {}, os.O_CREAT
        w.adds = r.choice([["append"], ["append"], ["append", "rw"], ["wo"]]) + ["ring"] * w.rings
        w.wide, w.scratch = r.random() < .4, None  # whether a mapping covers 2 MiB, and so brings in neighbours, or one page
        w.orphan, w.anchor = r.random() < .2, None  # deleted early, and then used through descriptors only

    def step(w, may_write):
        c = w.c
        if w.orphan and w.anchor is None:
            first = not c.call("setup", [], os.mknod, w.path + ".once", dir_fd=c.root)[0]
            err, fd = c.call("setup", [], os.open, w.path, os.O_RDONLY | os.O_CREAT * first, 0o644, dir_fd=c.root)
            if err:
                return time.sleep(.02)
            c.fds.add(fd)
            w.anchor, w.name, w.path, w.flags = fd, w.path, f"/proc/self/fd/{fd}", 0
            w.doom = now() + c.r.uniform(.02, .3) if first else None
        if w.orphan and w.doom and now() > w.doom:
            w.doom = None
            c.call("setup", [], os.unlink, w.name, dir_fd=c.root)
        super().step(may_write)

    def fd(w, how):
        if how not in w.h:
            flags = dict(rw=os.O_RDWR, ro=os.O_RDONLY, direct=os.O_RDWR | os.O_DIRECT, rodirect=os.O_RDONLY | os.O_DIRECT,
                         sync=os.O_RDWR | os.O_DSYNC, append=os.O_WRONLY | os.O_APPEND, wo=os.O_WRONLY, ring=os.O_RDWR, other=os.O_RDONLY)[how]
            fd, h = w.h[how] = (w.c.open(w.path, flags | w.flags), w.c.fresh())
            w.c.call("inode", [h], lambda: int(open(f"/proc/self/fdinfo/{fd}").read().split("ino:")[1].split()[0]))  # asks the daemon nothing
        return w.h[how]

    def address(w, how, off):
        n = PAGE << 9 * w.wide
        at = (how, off // n)
        if at not in w.maps:
            fd, h = w.fd("rw" if how == "rw" else "ro")
            flags = mmap.MAP_PRIVATE if how == "private" else mmap.MAP_SHARED
            err, a = w.c.call("mmap", [how], lambda: ck(libc.mmap(0, n, 3 if how == "rw" else 1, flags, fd, off & -n)))
            if err:
                raise Broken
            w.maps[at] = (a, h)
        a, h = w.maps[at]
        return a + off % n, h

    def drop(w):
        for a, _ in w.maps.values():
            w.c.call("munmap", [], libc.munmap, a, PAGE << 9 * w.wide, 0)
        w.maps = {}

    def unmap(w, c, r):
        w.drop()

    def reopen(w, c, r):
        if w.h:
            how = r.choice(list(w.h))
            how in ("rw", "ro") and w.drop()
            c.close(w.h.pop(how)[0])

    def span(w, r):
        a = r.choice(w.marks)
        return a, min(r.choice([m for m in w.marks if m > a] or [a + 8]) - a, 256 << 10)

    def put(w, c, r, off, n):
        how = r.choice(["rw"] * 6 + ["direct", "sync"] * ("fsync" in w.writes) + ["ring"] * 3 * w.rings + ["wo"] * w.wide)
        (fd, h), tag = w.fd(how), w.hash << 40 | c.fresh()
        c.call("write", [off, n, tag, how, h], dict(ring=ring, wo=spliced).get(how, os.pwrite), fd, struct.pack("q", tag) * (n // 8), off)

    def write(w, c, r):
        w.put(c, r, r.choice(w.cells), 8)

    def bigwrite(w, c, r):
        w.put(c, r, *w.span(r))

    def append(w, c, r):  # of zeros, which leaves every cell as it was unless it lands in the wrong place
        (fd, h), n = w.fd(how := r.choice(w.adds)), r.choice([8, 128, 4096, 5000])
        c.call("append", [n, how, h], add, how, fd, [bytes(n)])

    def touch(w, c, r, op, off, how, fn, *tag):
        kind = "rw" if how == "pinned" else how
        (a, h), fd = w.address(kind, off), w.fd("rw" if kind == "rw" else "ro")[0]
        def go():
            v = fn(a, *tag)
            if v == -1:
                os.pread(fd, 1, off)  # fails if the handle is dead
            return v
        if c.call(op, [off, *tag, how, h], go)[1] == -1:
            time.sleep(.001)

    def mswap(w, c, r):
        w.touch(c, r, "mswap", r.choice(w.mapped), "rw", shim.swap, w.hash << 40 | c.fresh())

    def mstore(w, c, r):  # a store that the kernel makes, so that the old value is not learnt: None, or -1 if it faulted
        def store(a, tag):
            m = os.memfd_create("x")
            os.write(m, struct.pack("q", tag))
            n = libc.pread(m, a, 8, 0)
            os.close(m)
            return None if n == 8 else -1
        w.touch(c, r, "mswap", r.choice(w.mapped), "rw", store, w.hash << 40 | c.fresh())

    def pinned(w, c, r):  # a store to a page that the kernel has pinned: through /proc/PID/mem, or by a direct read from another file system
        off = r.choice(w.mapped)
        def poke(a, tag):
            m = os.open("/proc/self/mem", os.O_RDWR)
            n = libc.pwrite(m, struct.pack("q", tag), C.c_long(8), C.c_long(a))
            os.close(m)
            return None if n == 8 else -1
        def direct(a, tag):  # the rest of the sector becomes zeros, so it must hold no other cell
            m = os.open("/var/tmp", os.O_TMPFILE | os.O_RDWR)
            os.write(m, struct.pack("q", tag).ljust(512, b"\0")), fcntl.fcntl(m, fcntl.F_SETFL, os.O_DIRECT)
            n = libc.pread(m, a, 512, 0)
            os.close(m)
            return None if n == 512 else -1
        w.touch(c, r, "mswap", off, "pinned", poke if r.random() < .5 or any(off < x < off + 512 for x in w.cells) else direct, w.hash << 40 | c.fresh())

    def mload(w, c, r):
        w.touch(c, r, "mload", r.choice(w.cells), r.choice(["ro", "ro", "private"] + ["rw"] * ("rw" in w.h)), shim.load)

    def msync(w, c, r):
        off = r.choice(w.mapped)
        a, h = w.address("rw", off)
        c.call("msync", [off, h], lambda: ck(libc.msync(a & -PAGE, PAGE, 4)))

    def fsync(w, c, r):
        fd, h = w.fd(how := r.choice(list(w.h) or ["rw"]))
        c.call("fsync", [h], os.fsync, fd) if r.random() < .7 else c.call("fsync", ["data", how, h], os.fdatasync, fd)

    def part(w, c, r):
        if w.h and "fsync" in w.writes and r.random() < .5:
            fd, h = w.fd(r.choice([r.choice(list(w.h)), "other"]))
            c.call("fsync", [h], os.fsync, fd)

    def truncate(w, c, r):
        n, (fd, h) = r.choice(w.marks + w.marks[-1:] * 3), w.fd("rw")
        if r.random() < .7:
            c.call("truncate", [n, "fd", h], os.ftruncate, fd, n)
        else:
            c.call("truncate", [n, "path", 0], os.truncate, os.path.join(f"/proc/self/fd/{c.root}", w.path), n)

    def otrunc(w, c, r):
        w.fd("ro")
        err, fd = c.call("truncate", [0, "open", 0], os.open, w.path, os.O_WRONLY | os.O_TRUNC, dir_fd=c.root)
        err or c.close(fd)

    def allocate(w, c, r, modes):
        (off, n), mode, (fd, h) = w.span(r), r.choice(modes), w.fd("rw")
        return c.call("fallocate", [off, n, mode, h], lambda: ck(libc.fallocate(fd, mode, off, n)))

    def fallocate(w, c, r):
        w.allocate(c, r, [0, 1])

    def punch(w, c, r):
        w.allocate(c, r, [3, 3] + [16, 17] * w.plan["real"])

    def digest(w, data, off):
        words = array("q", data[:len(data) & -8])
        foreign = [v for v in set(words) if v and v >> 40 != w.hash]
        return [len(data), {x: words[(x - off) // 8] for x in w.cells if off <= x < off + len(data)}, foreign[:3]]

    def get(w, c, r, off, n):
        how = r.choice(["ro"] * 4 + ["rodirect"] + ["rw"] * 2 * ("rw" in w.h) + ["ring"] * 2 * w.rings)
        fd = w.fd("ro" if how == "ring" else how)[0]
        c.call("read", [off, n, how], lambda: w.digest((ring if how == "ring" else os.pread)(fd, n, off), off))

    def read(w, c, r):
        w.get(c, r, r.choice(w.cells), 8)

    def bigread(w, c, r):
        w.get(c, r, *w.span(r))

    def sendfile(w, c, r):
        off, fd = r.choice(w.cells), w.fd("ro")[0]
        def go():
            m = os.memfd_create("x")
            try:
                os.sendfile(m, fd, off, 8)
                return w.digest(os.pread(m, 8, 0), off)
            finally:
                os.close(m)
        c.call("read", [off, 8, "sendfile"], go)

    def copy(w, c, r):  # copy_file_range into another file on the volume
        off, fd = r.choice(w.cells), w.fd("ro")[0]
        if w.scratch is None:
            w.scratch = c.open(name := f"h0/{w.key}.{c.fresh()}", os.O_RDWR | os.O_CREAT)
            c.call("setup", [], os.unlink, name, dir_fd=c.root)
        def go():
            return w.digest(os.pread(w.scratch, os.copy_file_range(fd, w.scratch, 8, off, 0), 0), off)
        c.call("read", [off, 8, "copy"], go)

    def advise(w, c, r):  # pages leave the cache, or come into it, as when memory is short
        if w.maps and r.random() < .5:
            how = r.choice([4, 21, 3])
            c.call("advise", ["mapping", how], libc.madvise, r.choice(list(w.maps.values()))[0], PAGE << 9 * w.wide, how)
        else:
            how = r.choice([4, 4, 3])
            c.call("advise", ["file", how], libc.posix_fadvise, w.fd("ro")[0], 0, 0 if how == 4 else 2 << 20, how)

    @staticmethod
    def attributes(st):
        return [st.st_size, st.st_mode & 0o777, st.st_uid, int(st.st_mtime), st.st_nlink]

    def fstat(w, c, r):
        fd = w.fd(r.choice(list(w.h) or ["ro"]))[0]
        c.call("stat", ["fd"], lambda: w.attributes(os.fstat(fd)))

    def stat(w, c, r):
        c.call("stat", ["path"], lambda: w.attributes(os.stat(w.path, dir_fd=c.root)))

    def seekend(w, c, r):
        c.call("seekend", [], os.lseek, w.fd("ro")[0], 0, 2)

    def lockend(w, c, r):  # locks a byte counted from SEEK_END, far beyond the others' bytes, and asks where the end was taken to be
        how, far = r.choice([x for x in w.h if x != "other"] or ["ro", "append"]), c.cid << 40
        fd, other = w.fd(how)[0], w.fd("other")[0]
        def go():
            ofd(fd, fcntl.F_OFD_SETLK, fcntl.F_RDLCK if how.startswith("ro") else fcntl.F_WRLCK, os.SEEK_END, far, 1)
            kind, _, start, *_ = ofd(other, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, 0, far, 1 << 40)
            ofd(fd, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 0, 0, 0)
            return -1 if kind == fcntl.F_UNLCK else start - far
        c.call("lockend", [how], go)

    def fionread(w, c, r):
        fd = w.fd("other")[0]
        c.call("fionread", [], lambda: struct.unpack("I", fcntl.ioctl(fd, 0x541b, bytes(4)))[0])

    def seekdata(w, c, r):
        off = r.choice(w.cells)
        c.call("seekdata", [off], os.lseek, w.fd("ro")[0], off, os.SEEK_DATA)

    def chmod(w, c, r):
        (fd, h), v = w.fd("ro"), r.randrange(0o1000) | 0o600 * w.user
        c.call("set", ["mode", v, h], os.chmod, fd, v)

    def chown(w, c, r):
        (fd, h), v = w.fd("ro"), c.fresh()
        c.call("set", ["uid", v, h], os.chown, fd, v, -1)

    def utime(w, c, r):
        (fd, h), v = w.fd("ro"), c.fresh() % 10**9
        c.call("set", ["mtime", v, h], os.utime, fd, (v, v))

    def setxattr(w, c, r):
        (fd, h), v = w.fd("ro"), c.fresh()
        c.call("set", ["xattr", v, h], os.setxattr, fd, "user.a", b"%d " % v * r.choice([1, 30, 300]))

    def getxattr(w, c, r):
        fd = w.fd("ro")[0]
        c.call("getxattr", [], lambda: sorted({int(x) for x in os.getxattr(fd, "user.a").split()}))

    def final(w):
        c = w.c
        if w.orphan:
            return
        w.stat(c, c.r)
        fd = w.fd("ro")[0]
        for x in w.mapped:
            c.call("read", [x, PAGE, "ro"], lambda: w.digest(os.pread(fd, PAGE, x), x))
        w.getxattr(c, c.r)


class Punch(File):
    """Punches and zeroings that cover a whole page and half of the next or the last, beside loads and stores in both."""
    WRITES, READS = dict(mswap=6, punch=1), dict(mload=1)
    WATCH = []

    def setup(w, r):
        super().setup(r)
        w.writes.update(mswap=6, punch=r.choice([.3, 1, 3]))
        w.mapped = w.cells = [0, 3072, PAGE, PAGE + 3072]  # one of them is always outside the range
        w.range, w.orphan, w.grown, w.think = r.choice([(2048, PAGE + 2048), (0, PAGE + 2048)]), False, False, min(w.think, .0003)

    def span(w, r):
        return w.range if w.grown else (0, 2 * PAGE)

    def step(w, may_write):
        if not w.grown:
            w.grown = not w.allocate(w.c, w.c.r, [0])[0]
        w.grown and super().step(may_write)


class Log(Work):
    """Lines appended to one file, and readers that follow it."""
    WRITES, READS = dict(append=10, fsync=1, dirty=3, touch=.5, syncfs=.05), dict(tail=4, mtail=1, stail=2, peek=2, seekend=1, reopen=1, advise=.3)
    WATCH = "tail mtail stail stail peek peek seekend".split()

    def setup(w, r):
        w.writes.setdefault("append", 10)
        w.sizes, w.h, w.at = r.choice([[24], [24, 100, 300], [24, 100, 4096, 5000], [30, 30, 30, 30000]]), {}, 0
        w.think, w.map = w.think + .0005, None
        w.adds = r.choice([["append"], ["append"], ["append", "rw"], ["wo"]]) + ["ring"] * w.rings

    fd, part, advise, maps, flags = File.fd, File.part, File.advise, {}, os.O_CREAT

    def frozen(w, top):
        if os.path.exists(f"{top}/{w.path}"):
            return [len(data := open(f"{top}/{w.path}", "rb").read()), zlib.crc32(data)]

    def reopen(w, c, r):
        w.h and c.close(w.h.pop(r.choice(list(w.h)))[0])

    @staticmethod
    def line(tag, n):
        return (b"%d:%d:" % (tag, n)).ljust(n - 1, bytes([65 + tag % 26])) + b"\n"

    def append(w, c, r):
        (fd, h), tag, n = w.fd(how := r.choice(w.adds)), c.fresh(), r.choice(w.sizes)
        line = w.line(tag, n)
        pieces = [line] if r.random() < .7 else [line[:7], line[7:]]
        c.call("append", [tag, n, how, h], lambda: add(how, fd, pieces) and os.lseek(fd, 0, os.SEEK_CUR))

    def seekend(w, c, r):  # recorded as a read of nothing, with a size
        fd = w.fd(r.choice(["ro", *w.h]))[0]
        c.call("tail", ["SEEK_END"], lambda: [0, 0, 0, False, os.lseek(fd, 0, os.SEEK_END)])

    def fsync(w, c, r):
        fd, h = w.fd(r.choice(w.adds))
        c.call("fsync", [h], os.fsync, fd)

    def dirty(w, c, r):  # stores, through a mapping, the very bytes that begin the last page
        fd = w.fd("rw")[0]
        def go():
            size = os.fstat(fd).st_size
            if size >= 8:
                a = ck(libc.mmap(0, PAGE, 3, mmap.MAP_SHARED, fd, size - 8 & -PAGE))
                for _ in range(r.choice([1, 10])):
                    (v := shim.load(a)) == -1 or shim.swap(a, v), time.sleep(.0003)
                libc.munmap(a, PAGE, 0)
        c.call("dirty", [], go)

    def touch(w, c, r):
        c.call("touch", [], os.utime, w.fd("ro")[0])

    def tail(w, c, r, mapped=False):
        fd = w.fd("ro")[0]
        def go():
            size = os.fstat(fd).st_size if mapped or r.random() < .5 else None
            at = max(w.at, (size or 0) - 20000)
            if mapped and size > at:  # copied by the kernel, so a failed fault is EFAULT and not SIGBUS
                base = at & -PAGE
                a, m = ck(libc.mmap(0, size - base, 1, mmap.MAP_SHARED, fd, base)), os.memfd_create("x")
                libc.write(m, C.c_long(a + at - base), C.c_long(size - at))
                data = os.pread(m, size - at, 0)
                libc.munmap(a, size - base, 0), os.close(m)
                if len(data) < size - at:
                    raise OSError(errno.EFAULT, "a load would have raised SIGBUS")
            else:
                data = os.pread(fd, 200000, at)
            w.at = at + len(data)
            return [at, len(data), zlib.crc32(data), len(data) < 200000, size]
        c.call("tail", [mapped], go)

    def mtail(w, c, r):
        w.tail(c, r, True)

    def stail(w, c, r):  # this and `peek` never ask for the size, so the kernel must have been told it
        fd = w.fd("ro")[0]
        def go():
            at, m = w.at, os.memfd_create("x")
            try:
                data = os.pread(m, os.sendfile(m, fd, at, 60000), 0)
            finally:
                os.close(m)
            w.at = at + len(data)
            return [at, len(data), zlib.crc32(data), len(data) < 60000, None]
        c.call("tail", ["sendfile"], go)

    def peek(w, c, r):  # loads the first whole word beyond what has been read, through a mapping that stays
        if w.map is None:
            w.mapped = c.open(w.path, os.O_RDONLY | os.O_CREAT)
            w.map = c.call("mmap", ["ro"], lambda: ck(libc.mmap(0, 1 << 32, 1, mmap.MAP_SHARED, w.mapped, 0)))[1]
        at = w.at + 7 & -8
        def go():
            (v := shim.load(w.map + at)) == -1 and os.pread(w.mapped, 1, at)  # fails if the handle is dead
            return v
        if c.call("peek", [at], go)[1] not in (0, -1):
            w.at = at + 8

    def drop(w):
        w.map and w.c.call("munmap", [], libc.munmap, w.map, 1 << 32, 0)

    def final(w):
        fd = w.fd("ro")[0]
        def go():
            name = f"{w.key}.{w.c.cid}"
            with open(f"{w.plan['record']}/{name}", "wb") as copy:
                while data := os.read(fd, 1 << 20):
                    copy.write(data)
            return name
        w.c.call("whole", [], go)


class Names(Work):
    """A few names in one to three directories. An inode's label is the group id that it was made with: tag * 4 + kind."""
    WRITES = dict(excl=3, creat=2, publish=2, unlink=2, rename=4, noreplace=1, exchange=1, link=2, linkfd=1, symlink=.5, mkdir=1,
                  rmdir=1, child=1, syncdirs=.5, syncfs=.05)
    READS = dict(lstat=4, hold=2, fstat=2, content=2, list=.5, letgo=.5, cwd=.5, times=1)
    FILE, DIR, SYMLINK = 1, 2, 3
    WATCH = "lstat lstat list times".split()

    def setup(w, r):
        w.dirs = r.choice([["h0"], ["h0", "h1"], ["h1", "h2"], ["h0", "h1", "h2"], [w.path], [w.path, "h1"], [w.path, w.path + "b"]])
        w.names = [f"{w.dirs[i % len(w.dirs)]}/{w.key}_{i}" for i in range(r.choice([2, 3, 4, 6]))]
        w.names = [n + "x" * r.choice([0, 0, 200]) for n in w.names]
        w.writes.setdefault(r.choice(["excl", "creat", "publish"]), 2)
        w.writes.setdefault(r.choice(["unlink", "rename"]), 2)
        if "mkdir" in w.writes:
            w.writes.setdefault("rmdir", 2)
        w.held, w.made = [], False

    def prepare(w):
        for d in w.dirs * (not w.made):
            if "/" in d:
                if w.c.call("setup", [d], os.mkdir, d, dir_fd=w.c.root)[0] not in (None, "EEXIST"):
                    raise Broken
                for fd in (w.c.open(d, os.O_RDONLY), w.c.open(d + "/..", os.O_RDONLY)):
                    w.c.call("setup", ["sync"], os.fsync, fd), w.c.close(fd)
        w.made = True

    def step(w, may_write):
        w.prepare()
        super().step(may_write)

    def pick(w):
        return w.c.r.randrange(len(w.names))

    def label(w, kind):
        label = w.c.fresh() * 4 + kind
        libc.setfsgid(label)
        return label

    @staticmethod
    def body(label):
        return b"%15d\n" % label * [1, 1, 20, 700][label // 4 % 4]

    @staticmethod
    def who(st):
        return [st.st_gid, st.st_nlink, st.st_ino, {stat.S_IFREG: 1, stat.S_IFDIR: 2, stat.S_IFLNK: 3}[stat.S_IFMT(st.st_mode)]]

    def opened(w, op, args, i, flags):
        got = []
        def go():
            got.append(os.open(w.names[i], flags | os.O_NOFOLLOW, dir_fd=w.c.root))
            w.c.fds.add(got[0])
            try:
                return w.who(os.fstat(got[0]))
            except OSError as e:  # the open took effect, whatever this says
                raise OSError(e.errno if e.errno in (errno.EIO, errno.ENOTCONN, errno.ECONNABORTED) else errno.EBADFD, "fstat")
        err, res = w.c.call(op, args, go)
        if err:
            return None, None
        w.held.append((got[0], res[0]))
        if len(w.held) > 3:
            w.c.close(w.held.pop(w.c.r.randrange(3))[0])
        return got[0], res[0]

    def make(w, c, r, op, i, flags):
        mine = w.label(w.FILE)
        fd, label = w.opened(op, [i, mine], i, os.O_RDWR | os.O_CREAT | flags)
        if label == mine:
            c.call("fill", [label], os.write, fd, w.body(label))
            if "syncdirs" in w.writes and r.random() < .3:
                c.call("fsync", [label], os.fsync, fd)
        if fd is not None and r.random() < .7:
            c.close(w.held.pop()[0])
        return label == mine

    def excl(w, c, r):
        w.make(c, r, "excl", w.pick(), os.O_EXCL)

    def creat(w, c, r):
        w.make(c, r, "creat", w.pick(), 0)

    def publish(w, c, r):
        a, b = r.sample(range(len(w.names)), 2)
        if w.make(c, r, "excl", a, os.O_EXCL):
            c.call("rename", [a, b, 0], rename2, c.root, w.names[a], c.root, w.names[b], 0)

    def mkdir(w, c, r):
        i = w.pick()
        c.call("mkdir", [i, w.label(w.DIR)], os.mkdir, w.names[i], dir_fd=c.root)

    def symlink(w, c, r):
        i, label = w.pick(), w.label(w.SYMLINK)
        c.call("symlink", [i, label], os.symlink, str(label), w.names[i], dir_fd=c.root)

    def unlink(w, c, r):
        i = w.pick()
        c.call("unlink", [i], os.unlink, w.names[i], dir_fd=c.root)

    def rmdir(w, c, r):
        i = w.pick()
        c.call("rmdir", [i], os.rmdir, w.names[i], dir_fd=c.root)

    def rename(w, c, r, flags=0):
        a, b = r.sample(range(len(w.names)), 2)
        c.call("rename", [a, b, flags], rename2, c.root, w.names[a], c.root, w.names[b], flags)

    def noreplace(w, c, r):
        w.rename(c, r, 1)

    def exchange(w, c, r):
        w.rename(c, r, 2)

    def link(w, c, r):
        a, b = r.sample(range(len(w.names)), 2)
        c.call("link", [a, b], os.link, w.names[a], w.names[b], src_dir_fd=c.root, dst_dir_fd=c.root, follow_symlinks=False)

    def holding(w, kind=None):
        some = [h for h in w.held if kind in (None, h[1] % 4)]
        return w.c.r.choice(some) if some else w.hold(w.c, w.c.r) or (None, None)

    def linkfd(w, c, r):
        (fd, label), b = w.holding(w.FILE), w.pick()
        if label:
            c.call("linkfd", [label, b], lambda: ck(libc.linkat(fd, b"/proc/self/fd/%d" % fd * w.user, c.root, w.names[b].encode(), 0x400 if w.user else 0x1000)))

    def child(w, c, r):
        fd, label = w.holding(w.DIR)
        if label and r.random() < .4:
            c.call("mkchild", [label], os.mknod, "x", stat.S_IFREG | 0o644, dir_fd=fd)
        elif label:
            c.call("rmchild", [label], os.unlink, "x", dir_fd=fd)

    def syncdirs(w, c, r):
        fds = [c.open(d, os.O_RDONLY) for d in w.dirs]
        c.call("syncdirs", [], lambda: [os.fsync(fd) for fd in fds] and None)
        for fd in fds:
            c.close(fd)

    def lstat(w, c, r, i=None):
        i = w.pick() if i is None else i
        return c.call("lstat", [i], lambda: w.who(os.lstat(w.names[i], dir_fd=c.root)))[1]

    def hold(w, c, r):
        i = w.pick()
        w.opened("hold", [i], i, os.O_RDONLY)

    def cwd(w, c, r):
        fd, label = w.holding(w.DIR)
        if label and not c.call("chdir", [], os.fchdir, fd)[0]:
            c.call("cwd", [label], lambda: ck(libc.syscall(79, C.create_string_buffer(PAGE), PAGE)))
            os.chdir("/")

    def times(w, c, r):
        d = r.choice(w.dirs)
        c.call("times", [d], lambda: [(st := os.stat(d, dir_fd=c.root)).st_mtime_ns, st.st_ctime_ns])

    def letgo(w, c, r):
        w.held and c.close(w.held.pop(0)[0])

    def fstat(w, c, r):
        fd, label = w.holding()
        label and c.call("fstat", [label], lambda: w.who(os.fstat(fd)))

    def content(w, c, r):
        fd, label = w.holding(w.FILE)
        label and w.read(fd, label)

    def read(w, fd, label):
        def go():
            data = os.pread(fd, 20000, 0)
            return "full" if data == w.body(label) else "part" if w.body(label).startswith(data.rstrip(b"\0")) else repr(data[:48])
        w.c.call("content", [label], go)

    def list(w, c, r):
        d = r.choice(w.dirs)
        mine = {n.rsplit("/", 1)[1]: i for i, n in enumerate(w.names) if n.rsplit("/", 1)[0] == d}
        c.call("list", [list(mine.values())], lambda: [[mine[n], ino] for n, ino in listing(c.root, d) if n in mine])

    def final(w):
        for i in range(len(w.names)):
            who = w.lstat(w.c, None, i)
            if who and who[3] == w.FILE:
                w.read(w.c.open(w.names[i], os.O_RDONLY), who[0])


class Tree(Work):
    """Directories d1..dN that are moved into one another. Directory 0 is the top."""
    WRITES, READS = dict(move=5, syncdirs=.3), dict(look=3, nlink=1, dotdot=1, forget=1)

    def setup(w, r):
        w.n, w.keep, w.dirs = r.choice([2, 3, 5]), r.random() < .5, {}
        w.writes.setdefault("move", 5)
        w.think += .0005

    def top(w, c):
        if not w.dirs:
            def go():
                if not os.access(w.path, os.F_OK, dir_fd=c.root):
                    new = f"{w.path}.{c.fresh()}"
                    for i in range(w.n + 1):
                        libc.setfsgid(i)
                        os.mkdir(f"{new}/d{i}" if i else new, dir_fd=c.root)
                    w.sync(c.root, [f"{new}/d{i + 1}" for i in range(w.n)] + [new])
                    rename2(c.root, new, c.root, w.path, 1)
                w.sync(c.root, [w.path + "/.."])
            if c.call("setup", [], go)[0] not in (None, "EEXIST"):
                raise Broken
            w.dirs[0] = c.open(w.path, os.O_RDONLY)

    @staticmethod
    def sync(at, paths):
        for path in paths:
            fd = os.open(path, os.O_RDONLY, dir_fd=at)
            try:
                os.fsync(fd)
            finally:
                os.close(fd)

    def walk(w, c):
        """Goes down from the top, and opens what it finds. Returns each directory's parent."""
        parent, todo = {}, [0]
        while todo:
            p = todo.pop()
            for name, _ in c.call("list", [p], listing, w.dirs[p], ".")[1] or []:
                i = int(name[1:])
                err, fd = c.call("look", [p, i], os.open, name, os.O_RDONLY, dir_fd=w.dirs[p])
                if not err:
                    c.fds.add(fd)
                    i in w.dirs and c.close(w.dirs[i])
                    w.dirs[i] = fd
                    i in parent or todo.append(i)
                    parent[i] = p
        return parent

    def step(w, may_write):
        w.top(w.c)
        if not w.keep or len(w.dirs) <= w.n:
            w.forget(w.c, None)
        super().step(may_write)

    def forget(w, c, r):
        for i in [i for i in w.dirs if i]:
            c.close(w.dirs.pop(i))
        w.walk(c)

    def move(w, c, r):
        p = r.choice(list(w.dirs))
        for name, _ in (c.call("list", [p], listing, w.dirs[p], ".")[1] or [])[:1]:
            q = r.choice([x for x in w.dirs if x != p] or [None])
            q is None or c.call("move", [int(name[1:]), p, q], rename2, w.dirs[p], name, w.dirs[q], name, 0)

    def syncdirs(w, c, r):
        len(w.dirs) > w.n and c.call("syncdirs", [], lambda: [os.fsync(fd) for fd in w.dirs.values()] and None)

    def look(w, c, r):
        p, i = r.choice(list(w.dirs)), r.randint(1, w.n)
        c.call("look", [p, i], lambda: os.stat(f"d{i}", dir_fd=w.dirs[p]).st_gid)

    def nlink(w, c, r):
        p = r.choice(list(w.dirs))
        c.call("nlink", [p], lambda: os.fstat(w.dirs[p]).st_nlink)

    def dotdot(w, c, r):
        i = r.choice(list(w.dirs))
        i and c.call("dotdot", [i], lambda: os.stat("..", dir_fd=w.dirs[i]).st_gid)

    def final(w):
        err, fd = w.c.call("setup", [], os.open, w.path, os.O_RDONLY, dir_fd=w.c.root)
        if not err:
            w.c.fds.add(fd)
            w.dirs[0] = fd
            w.c.call("reached", [], lambda n: n, len(w.walk(w.c)))


class Locks(Work):
    """flock, fcntl and open file description locks on ranges of four counters, each of which is raised under its lock.
    Also flock on a directory, and a program that some run ("sh") while others open it for writing ("ex")."""
    WRITES, READS = dict(exclusive=1), dict(shared=1)

    def setup(w, r):
        w.kinds, w.fd, w.hold = r.choice([["flock"], ["fcntl"], ["ofd"], ["fcntl", "ofd"]]), None, r.choice([0, 0, .002, .03, .4])
        odd = r.choice([None] * 8 + ["directory", "program"])
        w.odd = odd not in w.plan["without"] and odd

    def lock(w, kind, mode, lo, hi, wait):
        if kind == "flock":
            return ck(libc.flock(w.fd, {"ex": fcntl.LOCK_EX, "sh": fcntl.LOCK_SH, "un": fcntl.LOCK_UN}[mode] | fcntl.LOCK_NB * (not wait)))
        range_ = struct.pack("hhqqi4x", {"ex": fcntl.F_WRLCK, "sh": fcntl.F_RDLCK, "un": fcntl.F_UNLCK}[mode], 0, lo * 8, (hi - lo) * 8, 0)
        return ck(libc.fcntl(w.fd, (6 if kind == "fcntl" else 37) + wait, range_))

    def directory(w, c, r, mode):
        if w.fd is None:
            c.call("setup", [], os.mkdir, w.path, dir_fd=c.root)
            w.fd = c.open(w.path, os.O_RDONLY)
        if not c.call("lock", ["directory", mode, 0, 4, False], w.lock, "flock", mode, 0, 4, False)[0]:
            time.sleep(w.hold * r.random())
            c.call("unlock", ["directory"], w.lock, "flock", "un", 0, 4, False)

    def program(w, c, r, mode):
        def install():
            if not os.access(w.path, os.F_OK, dir_fd=c.root):
                new = f"{w.path}.{c.fresh()}"
                with open(os.open(new, os.O_WRONLY | os.O_CREAT, 0o755, dir_fd=c.root), "wb", 0) as copy:
                    copy.write(open("/bin/sleep", "rb").read()), os.fsync(copy.fileno())
                rename2(c.root, new, c.root, w.path, 1)
        if w.fd is None:
            c.call("setup", [], install)
            w.fd = c.open(w.path, os.O_PATH)
        path = f"/proc/{os.getpid()}/fd/{w.fd}"
        err, held = c.call("lock", ["program", mode, 0, 4, False],
                           lambda: os.open(path, os.O_WRONLY) if mode == "ex" else os.posix_spawn(path, ["sleep", "5"], {}))
        if not err:
            time.sleep(w.hold * r.random())
            # Gives whether it was still held.
            c.call("unlock", ["program"], lambda: not os.close(held) if mode == "ex" else os.kill(held, 9) or os.waitpid(held, 0)[1] == 9)

    def section(w, c, r, mode):
        if w.odd:
            return getattr(w, w.odd)(c, r, mode)
        if w.fd is None:
            w.fd, w.h = c.open(w.path, os.O_RDWR | os.O_CREAT), c.fresh()
        kind, wait = r.choice(w.kinds), r.random() < .7
        lo, hi = (0, 4) if kind == "flock" else sorted(r.sample(range(5), 2))
        if wait and not c.group["signals"]:
            signal.setitimer(signal.ITIMER_REAL, r.choice([.001, .01, 1, 1, 15]), 1)
        err = c.call("lock", [kind, mode, lo, hi, wait], w.lock, kind, mode, lo, hi, wait)[0]
        c.group["signals"] or signal.setitimer(signal.ITIMER_REAL, 0)
        if err:
            return
        i = r.randrange(lo, hi)
        v = c.call("get", [i], lambda: int.from_bytes(os.pread(w.fd, 8, i * 8), "little"))[1]
        w.hold and time.sleep(w.hold * r.random())
        if mode == "ex":
            c.call("put", [i, v + 1, w.h], os.pwrite, w.fd, (v + 1).to_bytes(8, "little"), i * 8)
        else:
            c.call("get", [i], lambda: int.from_bytes(os.pread(w.fd, 8, i * 8), "little"))
        if r.random() < .8:
            c.call("unlock", [kind], w.lock, kind, "un", 0, 4, False)
        else:
            fd, w.fd = w.fd, None
            c.close(fd)

    def exclusive(w, c, r):
        w.section(c, r, "ex")

    def shared(w, c, r):
        w.section(c, r, "sh")

    def final(w):
        c = w.c
        if w.odd:
            return
        w.fd = c.open(w.path, os.O_RDWR | os.O_CREAT)
        for kind in ("flock", "ofd"):  # everybody has gone, so every lock must be free
            c.call("free", [kind], w.lock, kind, "ex", 0, 4, False)
            c.call("unlock", [kind], w.lock, kind, "un", 0, 4, False)
        for i in range(4):
            c.call("get", [i], lambda: int.from_bytes(os.pread(w.fd, 8, i * 8), "little"))


class Holders(Locks):
    """Jobs that keep a shared lock through whole faults and make no call meanwhile, and one rival that keeps trying for it."""

    def step(w, may_write: bool) -> None:
        c, kind = w.c, w.c.r.choice(w.kinds)
        if w.fd is None:
            w.fd = c.open(w.path, os.O_RDWR | os.O_CREAT)
        mode = "ex" if c.rank == 1 else "sh"
        if not c.call("lock", [kind, mode, 0, 4, False], w.lock, kind, mode, 0, 4, False)[0]:
            until = now() + (c.r.uniform(5, 40) if mode == "sh" else .01)
            while now() < until and not c.must_stop():
                time.sleep(.02)
            c.call("unlock", [kind], w.lock, kind, "un", 0, 4, False)
        time.sleep(.02)


class Frames(Work):
    """Files of up to 6 MB, written in several ways, perhaps synced, and renamed over one of three names. Blocks are soon used again."""
    WRITES, READS = dict(render=1), dict(view=1)

    def setup(w, r):
        w.think += .005

    @staticmethod
    def body(label):
        return struct.pack("q", label * 0x10001 + (0x5a << 56)) * [40, 700, 9000, 70000, 300000, 750000][label % 6]

    def render(w, c, r):
        label, how, sync = c.fresh(), r.choice(["write", "write", "direct", "allocated", "backwards", "mapped"]), r.random() < .5
        data, name, step = w.body(label), f"{w.path}.{label}", r.choice([40000, 65536, 1 << 20, 1 << 23])
        libc.setfsgid(label)
        fd = c.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL | os.O_DIRECT * (how == "direct" and w.plan["real"]))
        def go():
            how == "allocated" and ck(libc.fallocate(fd, 0, 0, len(data)))
            if how == "mapped":  # copied by the kernel, so that a failed fault is an error and not SIGBUS
                os.ftruncate(fd, len(data))
                a, m = ck(libc.mmap(0, len(data), 3, mmap.MAP_SHARED, fd, 0)), os.memfd_create("x")
                n = os.write(m, data) and libc.pread(m, a, len(data), 0)
                libc.munmap(a, len(data), 0), os.close(m)
                if n < len(data):
                    raise OSError(errno.EFAULT, "a store would have raised SIGBUS")
            for at in list(range(0, len(data) * (how != "mapped"), step))[::-1 if how == "backwards" else 1]:
                piece = data[at:at + step]
                while piece:
                    n = os.pwrite(fd, piece, at)
                    at, piece = at + n, piece[n:]
        failed = c.call("render", [label, how], go)[0] or sync and c.call("fsync", [label], os.fsync, fd)[0]
        c.fds.discard(fd)
        if c.call("close", [label], os.close, fd)[0] or failed:
            return c.call("own", ["unlink"], os.unlink, name, dir_fd=c.root)
        c.call("own", ["rename"], os.rename, name, f"{w.path}.slot{r.randrange(3)}", src_dir_fd=c.root, dst_dir_fd=c.root)

    def view(w, c, r, slot=None):
        def go():
            with open(os.open(f"{w.path}.slot{r.randrange(3) if slot is None else slot}", os.O_RDONLY, dir_fd=c.root), "rb", 0) as f:
                label, data = os.fstat(f.fileno()).st_gid, f.readall()
            body = w.body(label)
            return [label, len(data), "full" if data == body else sorted(set(array("q", data[:len(data) & -8])) - {0, *array("q", body[:8])})[:3] or "part"]
        c.call("view", [], go)

    def drop(w):  # most keys' frames go, or they would fill the volume
        try:
            for slot in range(3 * (w.c.group is not None and w.shape.random() < .9)):
                w.c.call("own", ["unlink"], os.unlink, f"{w.path}.slot{slot}", dir_fd=w.c.root)
        except Broken:
            pass

    def final(w):
        for slot in range(3):
            w.view(w.c, None, slot)


class Rights(Work):
    """A file and a directory, whose modes and owners root and their owners keep changing, and two users who try them."""
    WRITES, READS = dict(chmod=2, chown=2, own=2), dict(attempt=6, owner=1)
    WATCH = ["attempt", "owner"]
    MODES = dict(file=[0o600, 0o644, 0o666, 0o400, 0o066, 0], dir=[0o700, 0o755, 0o777, 0o711, 0o077, 0])
    NEEDS = dict(file=dict(read=4, write=2, access=6, truncate=2, setxattr=2, listen=4), dir=dict(list=4, search=1, create=3))

    def setup(w, r):
        w.objects, w.fds = r.choice([["file"], ["dir"], ["file", "dir"]]), {}

    def step(w, may_write):
        c = w.c
        for x in [x for x in w.objects if x not in w.fds]:
            c.call("setup", [], os.mkdir if x == "dir" else os.mknod, f"{w.path}.{x}", 0o755 if x == "dir" else 0o644, dir_fd=c.root)
            w.fds[x] = c.open(f"{w.path}.{x}", os.O_RDONLY)
            c.call("setup", ["sync"], os.fsync, w.fds[x])
        super().step(may_write)

    def as_user(w, op, args, fn):
        os.setegid(args[1]), os.seteuid(args[1])
        try:
            return w.c.call(op, args, fn)[0]
        finally:
            os.seteuid(0), os.setegid(0)

    def chmod(w, c, r):
        x = r.choice(w.objects)
        c.call("grant", [x, 0, mode := r.choice(w.MODES[x])], os.chmod, w.fds[x], mode)

    def chown(w, c, r):
        x = r.choice(w.objects)
        c.call("give", [x, uid := USER + r.randrange(2)], os.chown, w.fds[x], uid, -1)

    def own(w, c, r):
        x = r.choice(w.objects)
        w.as_user("grant", [x, USER + r.randrange(2), mode := r.choice(w.MODES[x])], lambda: os.chmod(f"{w.path}.{x}", mode, dir_fd=c.root))

    def owner(w, c, r):
        x = r.choice(w.objects)
        c.call("owner", [x], lambda: [(st := os.fstat(w.fds[x])).st_mode & 0o777, st.st_uid])

    def attempt(w, c, r):
        x = r.choice(w.objects)
        how, path, new = r.choice(list(w.NEEDS[x])), f"{w.path}.{x}", f"n{c.fresh()}"
        opened = lambda flags: lambda: c.fds.add(os.open(path, flags, dir_fd=c.root))
        before, fn = set(c.fds), dict(
            read=opened(os.O_RDONLY), write=opened(os.O_WRONLY), list=opened(os.O_RDONLY), truncate=opened(os.O_WRONLY | os.O_TRUNC),
            access=lambda: ck(libc.syscall(439, c.root, path.encode(), 6, 0x200)), setxattr=lambda: os.setxattr(w.fds[x], "user.a", b"a"),
            listen=lambda: os.getxattr(w.fds[x], "user.b"), search=lambda: os.stat("missing", dir_fd=w.fds[x]) and None,
            create=lambda: os.mknod(new, dir_fd=w.fds[x]))[how]
        if not w.as_user("try", [x, USER + r.randrange(2), how], fn) and how == "create":
            c.call("own", ["unlink"], os.unlink, new, dir_fd=w.fds[x])
        for fd in c.fds - before:
            c.close(fd)

    def final(w):
        for x in w.objects:
            w.c.call("owner", [x], lambda: [(st := os.stat(f"{w.path}.{x}", dir_fd=w.c.root)).st_mode & 0o777, st.st_uid])


class Crowd(Work):
    """Bulk: bursts of long names that split the shared directories, files of many fragments, and slow listings."""
    WRITES, READS = dict(burst=1, shuffle=1, purge=1, comb=.5), dict(census=1)

    def setup(w, r):
        w.writes.setdefault("burst", 1)
        w.mine, w.batch = [], r.choice([5, 30, 150])

    def name(w, c, r):
        return f"h{r.randrange(SHARED)}/{w.key}-{c.fresh()}".ljust(r.choice([0, 120, 250]), "y")

    def burst(w, c, r):
        for _ in range(w.batch * (len(w.mine) < 400)):
            name = w.name(c, r)
            fd = c.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            w.mine.append(name)
            r.random() < .5 and c.call("pour", [], os.write, fd, b"c" * r.choice([10, 5000, 70000]))
            c.close(fd)

    def shuffle(w, c, r):
        for i in r.sample(range(len(w.mine)), min(w.batch, len(w.mine))):
            name, how = w.name(c, r), r.choice([os.rename, os.rename, os.link])
            if not c.call("own", [how.__name__], how, w.mine[i], name, src_dir_fd=c.root, dst_dir_fd=c.root)[0]:
                w.mine.append(name) if how is os.link else w.mine.__setitem__(i, name)

    def purge(w, c, r):
        for _ in range(min(len(w.mine), 2 * w.batch)):
            c.call("own", ["unlink"], os.unlink, w.mine.pop(r.randrange(len(w.mine))), dir_fd=c.root)

    def comb(w, c, r):
        name = w.name(c, r)
        fd = c.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL)
        for i in range(w.batch * 10):
            c.call("pour", [], os.pwrite, fd, b"c", i * 8192)
        r.random() < .5 and c.call("pour", [], os.ftruncate, fd, 5000)
        c.call("own", ["unlink"], os.unlink, name, dir_fd=c.root)
        c.close(fd)

    def census(w, c, r):
        fd, buffer, names = c.open(f"h{r.randrange(SHARED)}", os.O_RDONLY), C.create_string_buffer(r.choice([600, 4096])), []
        while True:
            err, n = c.call("getdents", [], lambda: ck(libc.syscall(217, fd, buffer, len(buffer))))
            if not n:
                break
            at, raw = 0, buffer.raw
            while at < n:
                names.append(raw[at + 19:raw.index(0, at + 19)])
                next_, size = struct.unpack_from("qH", raw, at + 8)
                at += size
            r.random() < .1 and c.call("seekdir", [], os.lseek, fd, next_, 0)
        fixed = [n for n in names if n.startswith(b"fixed")]
        err or c.call("census", [], lambda: [len(fixed), len(set(fixed))])
        c.close(fd)

    def drop(w):
        try:
            while len(w.mine) > 5:
                w.purge(w.c, w.c.r)
        except Broken:
            pass

    def final(w):
        pass


class Tiles(File):
    """A sparse frame, whose pages at the edges of spans (128 KiB) and zones (64 MiB) all nodes store to through brief mappings."""
    WRITES, READS = dict(tile=6, mswap=2, write=1, bigwrite=.3, msync=1, fsync=.3), dict(read=3, bigread=1, mload=2, fstat=1, reopen=.5, advise=.3)

    def setup(w, r):
        super().setup(r)
        pages = r.choice([[31, 32, 33], [0, 31, 32, 63, 64], [31, 32, 16383, 16384], [5, 40, 80, 120, 160, 200], [16383, 16384, 32767, 32768]])
        w.mapped = [p * PAGE for p in pages]
        w.cells = sorted(w.mapped + [x + r.choice([8, 2048, 4088]) for x in w.mapped])
        w.marks = sorted({*w.cells, *(x + 8 for x in w.cells), *(x + PAGE for x in w.mapped)})
        w.orphan, w.grown = False, False
        w.writes.setdefault("tile", 6)

    def step(w, may_write):
        if not w.grown:
            (fd, h), n = w.fd("rw"), w.marks[-1] + 8 * PAGE
            st = w.c.call("stat", ["fd"], lambda: w.attributes(os.fstat(fd)))[1]
            w.grown = st and st[0] == n or not w.c.call("truncate", [n, "fd", h], os.ftruncate, fd, n)[0]
        w.grown and super().step(may_write)

    def tile(w, c, r):
        off = r.choice(w.mapped)
        w.touch(c, r, "mswap", off, "rw", shim.swap, w.hash << 40 | c.fresh())
        a, h = w.address("rw", off)
        c.call("msync", [off, h], lambda: ck(libc.msync(a & -PAGE, PAGE, 4)))
        w.drop(), r.random() < .3 and c.close(w.h.pop("rw")[0])

    def frozen(w, top):
        if os.path.exists(f"{top}/{w.path}"):
            with open(f"{top}/{w.path}", "rb") as f:
                return [int.from_bytes(os.pread(f.fileno(), 8, x), "little") for x in w.cells]


class Quiet(Log):
    """Short appends with hardly a reader, since a reader forces a commit."""
    def setup(w, r):
        super().setup(r)
        w.writes, w.share, w.sizes = dict(append=100, fsync=r.choice([0, .3, 3]), reopen=r.choice([0, 30])), r.choice([.9, .99, .999]), [24, 100]
        w.phases, w.readers, w.adds, w.think = ["all"], set(), ["append"], r.choice([.0003, .001, .01])


class Slot(Names):
    """One output's two names. It is a key of its own, so that it is judged by itself."""
    def __init__(w, plan, key, c=None):
        w.c, w.key, w.plan, w.held, w.dirs, w.writes = c, key, plan, [], ["h0"], {}
        w.user = plan["groups"][int(key.split(".")[1])]["user"]
        w.names = [f"h0/{key}.exr.tmp", f"h0/{key}.exr"]

    def frozen(w, top):
        def one(path):
            if os.path.isfile(path):
                return [label := os.stat(path).st_gid, open(path, "rb").read() == w.body(label)]
        return [one(f"{top}/{n}") for n in w.names]


class Publish(Work):
    """Create, write, sync, rename and delete an older one, in one hot directory. Now and then another client looks at,
    or changes, the very names that a publisher is about to use."""
    WRITES, READS = dict(nothing=1), dict(nothing=1)

    def setup(w, r):
        s = random.Random(f"{w.plan['seed']}/publish")
        w.meddle, w.lag, w.syncs = s.choice([.003, .03, .1, .3]), s.choice([1, 5, 40]), s.choice([1, 1, .5, 0])
        w.phases, w.think, w.lists = ["all"], r.choice([.005, .01, .03]), s.choice([0, 0, 1])

    def on(w, group, number, act):
        c = w.c
        c.key = f"slot.{group}.{number}"
        slot = Slot(w.plan, c.key, c)
        try:
            act(slot)
            [c.close(fd) for fd, _ in slot.held]
        finally:
            c.key = w.key

    def step(w, may_write):
        c, r, group = w.c, w.c.r, w.c.group["id"]
        def publish(s):
            mine = s.label(s.FILE)
            fd, label = s.opened("excl", [0, mine], 0, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            if label == mine:
                c.call("fill", [label], os.write, fd, s.body(label))
                r.random() < w.syncs and c.call("fsync", [label], os.fsync, fd)
                c.close(s.held.pop()[0])
                c.call("rename", [0, 1, 0], rename2, c.root, s.names[0], c.root, s.names[1], 0)
        def meddle(s):
            for _ in range(r.choice([1, 2, 4])):
                getattr(s, r.choice("lstat lstat lstat lstat content content excl creat unlink rename noreplace link".split() + ["list", "syncdirs"] * w.lists))(c, r)
        number = c.board[group * 16 + c.rank] = c.number = getattr(c, "number", c.cid * 10**6) + 1
        w.on(group, number, publish)
        number % 8 and number % 10**6 > w.lag and w.on(group, number - w.lag, lambda s: c.call("unlink", [1], os.unlink, s.names[1], dir_fd=c.root))
        if r.random() < w.meddle:
            g = r.choice([g for g in w.plan["groups"] if g["kind"] == "publish"])
            w.on(g["id"], max(c.board[g["id"] * 16 + r.randrange(len(g["nodes"]))] + r.choice([0, 0, 0, 1, -1, -w.lag, 1 - w.lag, -1 - w.lag]), 0), meddle)

    def final(w):
        pass


class Popular(Names):
    """Names in the hot directory that every node looks up, and which seldom change: what a host passes on as tips."""
    def setup(w, r):
        w.dirs, w.names, w.held, w.made = ["h0"], [f"h0/{w.key}_{i}" for i in range(4)], [], False
        w.writes, w.reads = dict(creat=6, unlink=1, rename=1), dict(lstat=4, hold=2, content=1)
        w.share, w.phases, w.think = r.choice([.02, .1, .3]), ["all"], r.choice([.002, .01])


class Handles(Names):
    """As names, with files from O_TMPFILE, file handles that outlive their mount, and a list that every new inode must inherit."""
    WRITES, READS = dict(Names.WRITES, unnamed=3), dict(Names.READS, byhandle=4, inherited=1)
    HEIR = struct.pack("HHi", 2, 7, 4242)
    DEFAULT = b"\2\0\0\0" + struct.pack("HHi", 1, 7, -1) + HEIR + b"".join(struct.pack("HHi", tag, 7, -1) for tag in (4, 16, 32))

    def setup(w, r):
        super().setup(r)
        w.reads = dict(w.reads, byhandle=4, grab=2)
        w.shelf = f"{w.plan['record']}/../{w.key}"  # where the group's clients leave handles for each other

    def unnamed(w, c, r):
        i, label = w.pick(), w.label(w.FILE)
        fd = c.open(r.choice(w.dirs), os.O_TMPFILE | os.O_RDWR)
        c.call("fill", [label], os.write, fd, w.body(label))
        r.random() < .8 and c.call("tmplink", [i, label], lambda: ck(libc.linkat(fd, b"", c.root, w.names[i].encode(), 0x1000)))
        "syncdirs" in w.writes and r.random() < .3 and c.call("fsync", [label], os.fsync, fd)
        c.close(fd)

    def grab(w, c, r):
        fd, label = w.holding()
        handle = C.create_string_buffer(struct.pack("I", 48), 56)
        if label and not c.call("grab", [label], lambda: ck(libc.name_to_handle_at(fd, b"", handle, C.byref(C.c_int()), 0x1000)))[0]:
            with open(w.shelf, "ab", 0) as shelf:
                shelf.write(struct.pack("q", label) + handle.raw)

    def shelved(w, count):
        with open(w.shelf, "a+b", 0) as shelf:
            data = os.pread(shelf.fileno(), 64 * count, max(shelf.tell() // 64 - count, 0) * 64)
        return sorted(set(struct.iter_unpack("q56s", data)))

    def byhandle(w, c, r, one=None):
        label, handle = one or r.choice(w.shelved(r.choice([3, 30])) or [(0, 0)])
        if label:
            err, fd = c.call("byhandle", [label], lambda: ck(libc.open_by_handle_at(c.root, handle, os.O_RDONLY)))
            if not err:
                c.fds.add(fd)
                c.call("fstat", [label], lambda: w.who(os.fstat(fd)))
                label % 4 == w.FILE and w.read(fd, label)
                w.held.append((fd, label)) if r and len(w.held) < 3 and r.random() < .3 else c.close(fd)
            else:
                c.call("alive", [], lambda: os.fstat(c.root).st_nlink)

    def inherited(w, c, r, fd=None):
        fd = fd or w.holding()[0]
        fd and c.call("inherited", [], lambda: w.HEIR in os.getxattr(fd, "system.posix_acl_access"))

    def read(w, fd, label):
        super().read(fd, label), w.c.group or w.inherited(w.c, None, fd)

    def final(w):
        [w.byhandle(w.c, None, one) for one in w.shelved(30)], super().final()


class Lists(Rights):
    """As rights, with access control lists that bar one of the two users."""
    WRITES = dict(Rights.WRITES, bar=4)

    def bar(w, c, r):
        x = r.choice(w.objects)
        mode, uid = r.choice(w.MODES[x]), USER + r.randrange(3)
        entries = [(1, mode >> 6, -1), (2, 0, uid), (4, mode >> 3 & 7, -1), (16, mode >> 3 & 7, -1), (32, mode & 7, -1)]
        c.call("grant", [x, 0, mode, uid], os.setxattr, w.fds[x], "system.posix_acl_access", b"\2\0\0\0" + b"".join(struct.pack("HHi", *e) for e in entries))


class Heirs(Lists):
    """Users publish in one hot directory, while root now and then changes its mode, owner, lists, group or time.
    Each call must be judged by those, and each new inode inherit them, as they are at that moment."""
    NEEDS, WATCH = dict(dir=dict(create=3, rename=3, unlink=3)), []
    READS = dict(heir=1, dated=1, owner=1)

    def setup(w, r):
        w.objects, w.fds, w.mine, w.lag = ["dir"], {}, [], r.choice([1, 4])
        w.writes = swarm(r, dict(chmod=1, chown=1, bar=1, unbar=1, bequeath=2, regroup=2, date=2)) or dict(bequeath=1)
        w.reads = dict(swarm(r, dict(heir=3, dated=.3, owner=.1)), publish=r.choice([.3, 3]))
        w.share, w.phases, w.think = r.choice([.01, .05, .2]), ["all"], r.choice([.001, .005, .03])

    def chmod(w, c, r):
        c.call("grant", ["dir", 0, mode := r.choice([0o777, 0o777, 0o755, 0o077])], os.chmod, w.fds["dir"], mode | 0o2000)

    def unbar(w, c, r):
        c.call("unbar", ["dir"], os.removexattr, w.fds["dir"], "system.posix_acl_access")

    def bequeath(w, c, r):
        uid, at = r.choice([0, c.fresh(), c.fresh()]), (w.fds["dir"], "system.posix_acl_default")
        c.call("set", ["inherited list", uid], lambda: os.setxattr(*at, Handles.DEFAULT.replace(Handles.HEIR, struct.pack("HHi", 2, 7, uid))) if uid else os.removexattr(*at))

    def regroup(w, c, r):
        w.chmod(c, r), c.call("set", ["inherited group", gid := c.fresh()], os.chown, w.fds["dir"], -1, gid)

    def date(w, c, r):
        c.call("set", ["time of a directory", t := c.fresh() % 10**9], os.utime, w.fds["dir"], (t, t))

    def dated(w, c, r):
        c.call("got", [], lambda: {"time of a directory": (t := int(os.fstat(w.fds["dir"]).st_mtime)) * (t < 10**9)})

    def heir(w, c, r):
        at, name, how = w.fds["dir"], f"h{c.fresh()}", r.choice(["file", "file", "file", "dir", "unnamed"])
        def go():
            how == "dir" and os.mkdir(name, dir_fd=at)
            c.fds.add(fd := os.open("." if how == "unnamed" else name, dict(file=os.O_CREAT, dir=0, unnamed=os.O_TMPFILE | os.O_RDWR)[how], dir_fd=at))
            return fd
        err, fd = c.call("make", [how], go)
        if not err:
            c.call("got", [how], lambda: {"inherited group": os.fstat(fd).st_gid,
                                          "inherited list": len(os.listxattr(fd)) and struct.unpack_from("i", os.getxattr(fd, "system.posix_acl_access"), 16)[0]})
            c.close(fd), how == "unnamed" or c.call("own", ["unlink"], os.rmdir if how == "dir" else os.unlink, name, dir_fd=at)

    def publish(w, c, r):
        at, name = w.fds["dir"], f"f{c.cid}.{len(w.mine)}.{c.fresh() if not w.mine else w.mine[0].split('.')[2]}.exr"
        def attempt(how, fn):
            return w.as_user("try", ["dir", USER + c.rank % 2, how], fn)
        w.mine.append(name)
        if not attempt("create", lambda: os.close(os.open(name + ".tmp", os.O_CREAT | os.O_WRONLY, dir_fd=at))):
            if attempt("rename", lambda: rename2(at, name + ".tmp", at, name, 0)):
                c.call("own", ["unlink"], os.unlink, name + ".tmp", dir_fd=at)
        if len(w.mine) > w.lag and os.access(old := w.mine[-1 - w.lag], os.F_OK, dir_fd=at) and attempt("unlink", lambda: os.unlink(old, dir_fd=at)):
            c.call("own", ["unlink"], os.unlink, old, dir_fd=at)


class Texture(File):
    """A file that every node reads and keeps dropping from its cache, and which somebody rewrites now and then."""
    def setup(w, r):
        super().setup(r)
        w.mapped = [p * PAGE for p in range(0, 256, 23)]
        w.cells, w.marks = sorted(w.mapped + [x + 2048 for x in w.mapped]), [p * PAGE for p in range(0, 300, 37)]
        w.writes, w.reads = dict(bigwrite=6, write=2, truncate=.5, punch=.5, mswap=1), dict(read=4, bigread=2, mload=2, advise=2, reopen=1)
        w.orphan, w.rings, w.phases, w.readers, w.think, w.share = False, False, ["all"], set(), .003, r.choice([.001, .003, .02])

    def step(w, may_write):
        c = w.c
        if c.rank == 0 and not hasattr(w, "filled"):
            c.call("truncate", [1 << 20, "fd", w.fd("rw")[1]], os.ftruncate, w.fd("rw")[0], 1 << 20)
            w.filled = w.put(c, c.r, 0, 1 << 20)
        super().step(may_write)
        for how in {*w.h} - {"ro", "rodirect"}:
            w.drop(), c.close(w.h.pop(how)[0])


class Sweep(Work):
    """As chown -R and ls -l: a directory is listed, and then each of its files is changed or looked at."""
    WRITES, READS, COUNT = dict(change=1), dict(survey=1, one=5), 100

    def setup(w, r):
        w.fd, w.think = None, w.think + .02

    def step(w, may_write):
        c = w.c
        def make():
            if not os.access(w.path, os.F_OK, dir_fd=c.root):
                os.mkdir(new := f"{w.path}.{c.fresh()}", dir_fd=c.root)
                for i in range(w.COUNT):
                    os.mknod(f"{new}/{i}", dir_fd=c.root)
                Tree.sync(c.root, [new]), rename2(c.root, new, c.root, w.path, 1)
            Tree.sync(c.root, [w.path + "/.."])
        if w.fd is None:
            c.call("setup", [], make)
            w.fd = c.open(w.path, os.O_RDONLY)
        super().step(may_write)

    def names(w):
        return [n for n, _ in w.c.call("list", [], listing, w.fd, ".")[1] or []]

    def change(w, c, r):
        for n in w.names():
            w.c.rank % 2 and w.one(c, r, n)
            c.call("set", [n, v := c.fresh()], os.chown, n, -1, v, dir_fd=w.fd)

    def one(w, c, r, n=None):
        n = n or str(r.randrange(w.COUNT))
        c.call("group", [n], lambda: os.stat(n, dir_fd=w.fd).st_gid)

    def survey(w, c, r):
        [w.one(c, r, n) for n in w.names()]

    def final(w):
        w.fd = w.c.open(w.path, os.O_RDONLY)
        w.survey(w.c, None)


class Streams(Frames):
    """Frames of 48 to 120 MB, which open a second connection to the store."""
    @staticmethod
    def body(label):
        return struct.pack("q", label * 0x10001 + (0x5a << 56)) * [6, 9, 15][label % 3] * 10**6


KINDS = dict(holders=Holders, heirs=Heirs, handles=Handles, streams=Streams, texture=Texture, sweep=Sweep, tiles=Tiles, quiet=Quiet, slot=Slot, publish=Publish, popular=Popular, lists=Lists, crowd=Crowd, file=File, log=Log, names=Names, tree=Tree, locks=Locks, punch=Punch, frames=Frames, rights=Rights)
