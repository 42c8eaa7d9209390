"""The daemons may not mount `fusectl`, so a user's flood of reads ahead could fill the kernel's queue, and get the node fenced.
Right: the node does not mount, and says why."""
from tools import *
def deny_fusectl():
    """Has each `fsopen` of this process's descendants put to a thread of ours (x86-64)."""
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 430), (6, 0, 0, 0x7fc00000), (6, 0, 0, 0x7fff0000)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    listener = libc.syscall(317, 1, 8, struct.pack("HP", len(steps), ctypes.addressof(program)))
    if listener < 0: print("this machine allows no such filter"), verdict(False)
    def judge():
        call = bytearray(80); fcntl.ioctl(listener, 0xc0502100, call)
        number, thread = struct.unpack_from("QI", call)
        with open(f"/proc/{thread}/mem", "rb", 0) as memory: denied = os.pread(memory.fileno(), 7, struct.unpack_from("Q", call, 32)[0]) == b"fusectl"
        fcntl.ioctl(listener, 0xc0182101, struct.pack("QqiI", number, 0, *((-errno.EPERM, 0) if denied else (0, 1))))
    def serve():
        while True: attempt(judge)
    threading.Thread(target=serve, daemon=True).start()
def main():
    stop("node-0"), deny_fusectl()
    if gw("up", DIR).returncode == 0: return True
    until(lambda: logged("cannot mount fusectl", "node-0")); assert M[0] not in open("/proc/self/mounts").read()
del M[2:]
run(main)
