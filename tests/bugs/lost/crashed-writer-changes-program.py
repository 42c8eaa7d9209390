# needs: kind=waits cores=4 seconds=25
"""A node is fenced while it runs a program. Another node overwrites that in place, and crashes after the bytes have reached the disk but before its journal record has.
The first node joins again, and the program has the new bytes in its memory. Right: it is killed, whether the bytes were written or stored."""
from holders import *
SHELL, OTHER = open("/bin/dash", "rb").read() + bytes(2 << 20), b"OVERWROTE"
AT = SHELL.index(b"not found"); START = AT // 4096 * 4096 - 32768; CHANGED = SHELL[START:AT] + OTHER
BALLAST = b"b" * (1 << 20)                                       # a later write of the same commit, which makes that too long to go with its record
ARMED = threading.Event()
def length_of(thread, header):
    parts, count = struct.unpack("2Q", memory_of(thread, header + 16, 16))
    return sum(length for _, length in struct.iter_unpack("2Q", memory_of(thread, parts, 16 * count)))
def judge(thread, arguments, answer):
    """Lets the new bytes leave, and kills their sender before the store can answer. They are encrypted, but nothing else is as long."""
    if not ARMED.is_set() or isinstance(length := attempt(length_of, thread, arguments[1]), str) or length < 32768: return answer()
    ARMED.clear()
    store, daemon = pid("store"), pid("node-1")
    os.kill(store, signal.SIGSTOP), time.sleep(0.05), answer()
    threading.Timer(0.15, lambda: (os.kill(daemon, signal.SIGKILL), os.kill(store, signal.SIGCONT))).start()
def written(file): os.pwrite(file, CHANGED, START), os.pwrite(file, BALLAST + b"!", len(SHELL) - len(BALLAST)), os.fsync(file)
def stored(file): view = mmap.mmap(file, 0); view[START:START + len(CHANGED)] = CHANGED; view[-len(BALLAST):] = BALLAST; view.flush()
def runs_new_bytes(change):
    name = "/" + change.__name__; save(M[2] + name, SHELL), os.chmod(M[2] + name, 0o755)
    program = subprocess.Popen([M[0] + name, "-c", "echo; read line; type nothing"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert program.stdout.readline()
    def overwrite():
        until(lambda: attempt(lambda: os.close(os.open(M[1] + name, os.O_WRONLY))) != "ETXTBSY"); daemon = pid("node-1"); ARMED.set()
        wait(fork(lambda: attempt(change, os.open(M[1] + name, os.O_RDWR)) and 0)), until(lambda: is_dead(daemon))
        assert OTHER in open(M[2] + name, "rb").read()
        assert os.path.getsize(M[2] + name) == len(SHELL), "the record landed too"
    lose_locks("pause", overwrite)
    said = program.communicate(b"\n")[0]; print(f"{change.__name__}: it said {said}, and ended with {program.returncode}")
    return said or not was_killed(program.pid, "its program")
def main():
    stop("node-1"), intercept(46, judge)                         # sendmsg
    return any([start() or runs_new_bytes(change) for change in (written, stored)])
del M[3:]
run(main, "--size", "1G")
