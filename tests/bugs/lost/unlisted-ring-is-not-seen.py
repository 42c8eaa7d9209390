# needs: kind=waits cores=2 seconds=10
"""Under `up`, only an io_uring holds a file, and the ring has no descriptor and lies in the program's own memory. The node's three processes are killed together.
The locks move, and the ring splices old data. Right: another node's fsynced write waits until the program has gone."""
from proofs import *
from power import Program


def in_a_hidden_ring(path):
    queues, entry, settings = mmap.mmap(-1, 4096), mmap.mmap(-1, 4096), ctypes.create_string_buffer(120)
    struct.pack_into("I", settings, 8, 3 << 14)   # IORING_SETUP_NO_MMAP | IORING_SETUP_REGISTERED_FD_ONLY
    for place, memory in (72, entry), (112, queues): struct.pack_into("Q", settings, place, ctypes.addressof(ctypes.c_char.from_buffer(memory)))
    if (ring := libc.syscall(425, 1, settings)) < 0: return lambda: "no such ring"
    file, (out, into) = os.open(path, os.O_RDONLY), os.pipe2(os.O_NONBLOCK)
    assert libc.syscall(427, ring, ctypes.c_uint(2 | 1 << 31), struct.pack("i", file), 1) == 0   # IORING_REGISTER_FILES
    os.close(file); tail = struct.unpack_from("I", settings, 44)[0]
    def look():
        entry[:64] = struct.pack("BBHiQQII", 30, 0, 0, into, 2**64 - 1, 0, 3, 1 << 31).ljust(64, b"\0")   # IORING_OP_SPLICE
        queues[tail] += 1; assert libc.syscall(426, ring, 1, queues[tail], 1 | 16, None, None) == 1
        return os.read(out, 3).decode()
    return look


def main():
    stop("node-0"); machine = start_traced("node-0"); save(M[1] + "/scene", b"old")
    reader = Program(lambda: in_a_hidden_ring(M[0] + "/scene"))
    if reader.first != "old": skip(f"this kernel gives: {reader.first}")
    signal_all(machine, signal.SIGSTOP), signal_all(machine[::-1], signal.SIGKILL)
    change = Change(save, M[1] + "/scene", b"new"); is_stale = change.is_done and reader.sees() == "old"
    os.kill(reader.process, signal.SIGKILL), change.must_end()
    return is_stale


use_nodes(2)
run(main, "--size", "1G")
