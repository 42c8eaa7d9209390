# needs: kind=waits cores=2 seconds=35
"""Under `up`, a node's three processes are killed together, while a program has one of its files where no list of descriptors shows it: on its way
through a socket, registered with an io_uring, or in a thread's own table. Right: another node's fsynced write waits until that program has gone."""
from proofs import *
from power import Program
import queue, socket


def spliced(file):
    out, into = os.pipe(); os.sendfile(into, file, 0, 3)
    return os.read(out, 3).decode()


def in_a_socket(path):
    ours, theirs = socket.socketpair(); file = os.open(path, os.O_RDONLY)
    for _ in range(2): socket.send_fds(ours, [b"."], [file])
    os.close(file)
    def look():
        [file] = socket.recv_fds(theirs, 1, 1)[1]
        try: return ours and spliced(file)
        finally: attempt(os.close, file)
    return look


def in_a_thread(path):
    asked, answers = queue.Queue(), queue.Queue()
    def serve():
        assert libc.unshare(0x400) == 0   # CLONE_FILES
        file = os.open(path, os.O_RDONLY)
        while asked.get(): answers.put(attempt(spliced, file))
    threading.Thread(target=serve).start(), threading.Thread(target=time.sleep, args=(400,)).start()
    return lambda: asked.put(True) or answers.get()


def main():
    stop("node-0"); stale = []
    for hold in in_a_socket, registered_with_a_ring, in_a_thread:
        machine, name = start_traced("node-0"), "/" + hold.__name__; save(M[1] + name, b"old")
        reader = Program(lambda: hold(M[0] + name)); assert reader.first == "old"
        signal_all(machine, signal.SIGSTOP), signal_all(machine[::-1], signal.SIGKILL)
        change = Change(save, M[1] + name, b"new")
        if change.is_done and reader.sees() == "old": stale.append(hold.__name__)
        os.kill(reader.process, signal.SIGKILL), change.must_end()
    print("old data was read after another node's fsync:", stale)
    return bool(stale)


use_nodes(2)
run(main, "--size", "1G")
