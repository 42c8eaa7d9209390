"""What several scripts need beyond the rig: calls that may fail, a node's processes, an io_uring, and the bytes of the disk."""
from rig import *
from disk_client import peek, poke
import glob, re, tempfile


def save(path, data):
    f = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644); os.write(f, data); os.fsync(f); os.close(f)


def attempt(call, *words):
    """The call's result, or the name of its error."""
    try:
        return call(*words)
    except OSError as error:
        return errno.errorcode[error.errno]


def signal_all(pids, number):
    for process in pids:
        with contextlib.suppress(ProcessLookupError): os.kill(process, number)


def start_traced(node):
    """Starts a node that is not running. Returns its daemon, supervisor and undertaker, which are known by a mark in their environment."""
    mark = f"{node}-{time.time()}"
    subprocess.run([BIN, "up", DIR], env={**os.environ, "RIG_MARK": mark}, check=True, stdout=subprocess.DEVNULL)
    environment = lambda path: attempt(lambda: open(path, errors="replace").read())
    marked = lambda: [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/environ") if mark in environment(path)]
    def settled():                                               # the undertaker is started through a process that soon ends
        first = marked(); time.sleep(0.1)
        return len(first) == 3 and marked() == first
    until(settled)
    return marked()


def stop(node):
    before = len(logged(" left ", node))
    os.kill(pid(node), signal.SIGTERM); until(lambda: len(logged(" left ", node)) > before); time.sleep(0.5)


def lock_folders(folders, user=54321):
    """A user lists each folder into a page that never comes, and queues a `mkdir` behind that. Every lookup in them waits until the result is called."""
    attributes = lambda node: struct.pack("6Q10I", node, 1 << 20, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 0, 0)
    def serve():   # one file, whose reads are never answered
        while True:
            _, code, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 21))
            answers = {26: struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096) + bytes(40), 1: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2),
                       3: struct.pack("Q2I", 999, 0, 0) + attributes(node), 14: struct.pack("Q2I", 0, 2, 0)}
            if code == 15: os.write(asked, b"!")
            elif code not in (2, 36, 42): os.write(device, struct.pack("IiQ", 16 + len(answers.get(code, b"")), 0 if code in answers else -errno.ENOSYS, unique) + answers.get(code, b""))
    def list_into_page(folder, number):
        page = mmap.mmap(os.open(own + "/file", os.O_RDONLY), 4096, mmap.MAP_PRIVATE, offset=number << 12); page.madvise(mmap.MADV_RANDOM)
        libc.syscall(217, os.open(folder, os.O_RDONLY), ctypes.byref(ctypes.c_char.from_buffer(page)), 4096)   # getdents64
    own, device, (heard, asked) = tempfile.mkdtemp(dir="/dev/shm"), os.open("/dev/fuse", os.O_RDWR), os.pipe()
    assert libc.mount(b"own", own.encode(), b"fuse", 6, f"fd={device},rootmode=40000,user_id={user},group_id={user}".encode()) == 0   # as fusermount does for any user
    server = fork(serve, user); os.close(device)
    for number, folder in enumerate(folders):
        fork(lambda: list_into_page(folder, number), user); os.read(heard, 1)
        maker = fork(lambda: attempt(os.mkdir, folder + "/x") and 0, user)
        until(lambda: open(f"/proc/{maker}/stat").read().split()[2] == "D")
    return lambda: os.kill(server, signal.SIGKILL)


def stall_flushes():
    """Holds the store's log thread at its next pwrite (x86-64). Reads and plain writes, and so leases, go on."""
    tasks = f"/proc/{pid('store')}/task"
    name = lambda task: attempt(lambda: open(f"{tasks}/{task}/comm").read())    # an idle worker may have just ended
    [writer] = [int(task) for task in os.listdir(tasks) if name(task) == "store-log\n"]
    assert libc.ptrace(0x4206, writer, None, None) == 0 and libc.ptrace(0x4207, writer, None, None) == 0
    while os.waitpid(writer, 0x40000000) and not open(f"{tasks}/{writer}/syscall").read().startswith("18 "):
        libc.ptrace(24, writer, None, None)
    return lambda: libc.ptrace(17, writer, None, None)


def opcode_in(pipe: str) -> int | None:
    """That of the request which is in the pipe at this path, and stays there."""
    source, (shown, entrance) = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), os.pipe()
    head = os.read(shown, 8) if libc.tee(source, entrance, 8, os.SPLICE_F_NONBLOCK) == 8 else None
    os.close(source), os.close(shown), os.close(entrance)
    return head and struct.unpack("II", head)[1]


def freeze_at_request(daemon, opcode, in_the_pipe=False):
    """Steps the daemon from one system call to the next, until a `read` or `readv` has given it such a request's head (x86-64).
    With `in_the_pipe`, it stops sooner: when a `splice` has taken the request from the kernel."""
    memory, end = os.open(f"/proc/{daemon}/mem", os.O_RDONLY), time.time() + 10
    sources = {"/dev/fuse"}
    while os.waitpid(daemon, 0x40000000):
        assert time.time() < end, "the request did not come"
        call = open(f"/proc/{daemon}/syscall").read().split()
        source = attempt(os.readlink, f"/proc/{daemon}/fd/{int(call[1], 16)}") if call[0] in ("0", "19", "275") else ""
        if call[0] == "275" and source == "/dev/fuse":
            pipe = f"/proc/{daemon}/fd/{int(call[3], 16)}"; sources.add(os.readlink(pipe))
            if in_the_pipe and opcode_in(pipe) == opcode: return os.kill(daemon, signal.SIGSTOP)
        elif call[0] != "275" and source in sources and not in_the_pipe:
            buffer = int(call[2], 16) if call[0] == "0" else struct.unpack("Q", os.pread(memory, 8, int(call[2], 16)))[0]
            if struct.unpack("II", os.pread(memory, 8, buffer))[1] == opcode: return os.kill(daemon, signal.SIGSTOP)
        libc.ptrace(24, daemon, None, None)


def store_and_freeze(node, name, in_the_pipe=False):
    """Stores "old" to a new file's mapping, and leaves the node's daemon traced and frozen just as it has read the writeback."""
    save(M[1] + name, b"..." + bytes(4093)); daemon = pid(f"node-{node}")
    reader, view = os.open(M[node] + name, os.O_RDONLY), mmap.mmap(os.open(M[node] + name, os.O_RDWR), 4096); view[:3] = b"old"
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    writer = threading.Thread(target=attempt, args=(libc.sync_file_range, reader, ctypes.c_long(0), ctypes.c_long(0), 6), daemon=True)
    writer.start(), freeze_at_request(daemon, 16, in_the_pipe)   # FUSE_WRITE
    return daemon, reader, view, writer


def hang_notifiers(daemon):
    """Never returns. Threads that start later are traced from birth, and never run."""
    assert libc.ptrace(0x4206, daemon, None, 8) == 0   # PTRACE_O_TRACECLONE
    for thread in map(int, os.listdir(f"/proc/{daemon}/task")):
        if attempt(lambda: open(f"/proc/{daemon}/task/{thread}/comm").read()) == "notifier\n":
            libc.ptrace(0x4206, thread, None, None), libc.ptrace(0x4207, thread, None, None)
    while True:
        status = os.waitpid(daemon, 0x40000000)[1]
        libc.ptrace(7, daemon, None, 0 if status >> 16 else os.WSTOPSIG(status))


def port_of_lease(node, store):
    """For the addresses of an idle node, which sends mostly probes, and of the store."""
    def sent_by_port():
        listing = subprocess.run(["ss", "-HOtni", "src", node, "dst", f"{store}:7400"], check=True, capture_output=True, text=True).stdout
        return {port: int(sent) for port, sent in re.findall(rf"{node}:(\d+) .*?bytes_sent:(\d+)", listing)}
    before = sent_by_port(); time.sleep(2); after = sent_by_port()
    return max(after, key=lambda port: after[port] - before.get(port, 0))


def add_filter(system_call, action, spared, flags):
    sparing = [] if spared is None else [(0x20, 0, 0, 16), (0x15, 1, 0, spared % 2**32)]
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1 + len(sparing), system_call), *sparing, (6, 0, 0, action), (6, 0, 0, 0x7fff0000)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    return libc.syscall(317, 1, flags, struct.pack("HP", len(steps), ctypes.addressof(program)))


def intercept(system_call, judge, spared=None):
    """Has a thread call `judge(thread, arguments, answer)` at each such call of the processes that this one starts from now on (x86-64).
    The call waits until `answer()` lets it go on, or `answer(error)` fails it. One whose first argument is `spared` is let through."""
    listener = add_filter(system_call, 0x7fc00000, spared, 8)
    if listener < 0: skip("this machine allows no seccomp filter that notifies")
    def hear():
        call = bytearray(80); fcntl.ioctl(listener, 0xc0502100, call); number, thread = struct.unpack_from("QI", call)
        answer = lambda error=0: attempt(fcntl.ioctl, listener, 0xc0182101, struct.pack("QqiI", number, 0, -error, not error))
        judge(thread, struct.unpack_from("6Q", call, 32), answer)
    def serve():
        while True: attempt(hear)
    threading.Thread(target=serve, daemon=True).start()


def skip_calls(system_call, error, spared=None):
    """From now on each such call gives `error`, which may be zero, and does nothing (x86-64). One whose first argument is `spared` is let through."""
    assert add_filter(system_call, 0x50000 | error, spared, 0) == 0


def refuse_loans():
    """From now on the daemons may raise their own priority, as they must to mount, but nobody else's. It is so for a program whose cgroup allows no real time."""
    skip_calls(144, errno.EPERM, spared=0)   # sched_setscheduler
    assert attempt(os.sched_setscheduler, os.getpid(), os.SCHED_OTHER, os.sched_param(0)) == "EPERM"


def memory_of(thread, address, length):
    with open(f"/proc/{thread}/mem", "rb", 0) as memory: return os.pread(memory.fileno(), length, address)


def intercept_recalls(hold):
    """Hands `hold` the answer to each notification that drops pages."""
    def is_recall(thread, parts):
        header, _, body, _ = struct.unpack("4Q", memory_of(thread, parts, 32))
        return memory_of(thread, header + 4, 12) == struct.pack("=iQ", 2, 0) and struct.unpack("q", memory_of(thread, body + 8, 8))[0] >= 0
    intercept(20, lambda thread, arguments, answer: hold(answer) if attempt(is_recall, thread, arguments[1]) is True else answer())


def bring_in(view, length=None):
    """Faults a mapping's pages in, and keeps them from reclaim."""
    assert libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(view)), ctypes.c_size_t(length or len(view))) == 0


def is_cached(page):
    found = ctypes.create_string_buffer(1); assert libc.mincore(ctypes.c_void_p(page), 4096, found) == 0
    return found.raw[0] & 1


def kernels_size(file):
    found = ctypes.create_string_buffer(256); assert libc.statx(file, b"", 0x1000 | 0x4000, 0x200, found) == 0   # AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    return struct.unpack_from("Q", found, 40)[0]


class Ring:
    """An io_uring with one entry."""
    def __init__(self):
        settings = ctypes.create_string_buffer(120)
        self.file = libc.syscall(425, 1, settings); assert self.file >= 0
        self.tail = struct.unpack_from("I", settings, 44)[0]
        self.results, self.data = struct.unpack_from("6I", settings, 80)[5], []
        self.queues, self.entry = mmap.mmap(self.file, 4096), mmap.mmap(self.file, 64, offset=0x10000000)

    def prepare_write(self, file, data, offset, flags):
        """Fills the entry in, for one of the kernel's workers to carry out."""
        self.data.append(ctypes.create_string_buffer(data))
        self.entry[:] = struct.pack("BBHiQQII", 23, 16, 0, file, offset, ctypes.addressof(self.data[-1]), len(data), flags).ljust(64, b"\0")

    def submit(self):
        struct.pack_into("I", self.queues, self.tail, 1); assert libc.syscall(426, self.file, 1, 0, 0, None, None) == 1

    def result(self):
        assert libc.syscall(426, self.file, 0, 1, 1, None, None) == 0
        return struct.unpack_from("Qi", self.queues, self.results)[1]


def turn_of(row):
    return row * 0x9e3779b97f4a7c15 % 2**64 >> 40


def on_disk(address):
    """The store's file that holds this byte of the disk, and where in it."""
    files = sorted(glob.glob(DIR + "/store/stripes-*"))
    stripe = address >> 20; row = stripe // len(files)
    return os.open(files[(stripe + turn_of(row)) % len(files)], os.O_RDWR), (row << 20) + address % 2**20


def rot(address, data):
    """Changes the store's file behind its back, so that its checksum no longer matches. The store must have started since the last write there."""
    f, at = on_disk(address); os.pwrite(f, data, at); os.close(f)


def addresses_of(text):
    """Each place on the disk that holds `text`, of those that were written before the store started."""
    files, found = sorted(glob.glob(DIR + "/store/stripes-*")), []
    for number, path in enumerate(files):
        file, end = os.open(path, os.O_RDONLY), 0
        while (start := attempt(os.lseek, file, end, os.SEEK_DATA)) != "ENXIO":
            end = os.lseek(file, start, os.SEEK_HOLE)
            for match in re.finditer(re.escape(text), os.pread(file, end - start, start)):
                row, within = divmod(start + match.start(), 2**20)
                found.append((row * len(files) + (number - turn_of(row)) % len(files) << 20) + within)
        os.close(file)
    return found


def flip(address):
    poke(address, bytes([peek(address, 1)[0] ^ 1]))


def journal(slot):
    journal_bytes, slots = struct.unpack_from("<QI", peek(0), 24)
    return (16 << 20) + (slots * 512 + 4095) // 4096 * 4096 + slot * journal_bytes


def records(slot):
    """The address of each record in a journal that has not wrapped round."""
    start = journal(slot); at, sequence = struct.unpack_from("<QQ", peek(start), 48); at += start + 512; found = []
    while (sector := peek(at))[:4] == b"GWjr" and struct.unpack_from("<Q", sector, 24)[0] == sequence:
        found.append(at); sequence += 1; at += (struct.unpack_from("<I", sector, 36)[0] + 511) // 512 * 512
    return found


def slot_of(node):
    return int(re.search(r"slot=(\d+)", logged("joined", node)[-1])[1])


def leave_only_the_store():
    """Stops the cluster, and starts the store, which first moves what its log holds to its stripes."""
    assert gw("down", DIR).returncode == 0
    before = len(logged("is ready", "store"))
    assert gw("up", DIR, "--only", "store").returncode == 0; until(lambda: len(logged("is ready", "store")) > before)
