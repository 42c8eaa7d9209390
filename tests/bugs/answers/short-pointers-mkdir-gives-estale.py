# needs: cores=3 seconds=50
"""A 32-bit program's `mkdir` gives `ESTALE` while another node moves a directory to that name.

Right: `EEXIST`, or success (P19, P37).

Cause: `NUMBERS` in mount/src/callers/system_calls.rs takes that call for `Other`, so its lookup gets no stand-in (names/stand_ins.rs).

With CONTROL=1 the program has 64 bits."""
from tools import *

SOURCE = r"""
#ifdef __i386__
#define CALL(short_number, long_number, first, second) ({ long r; asm volatile("int $0x80" : "=a"(r) : "a"(short_number), "b"(first), "c"(second) : "memory"); r; })
#else
#define CALL(short_number, long_number, first, second) ({ long r; asm volatile("syscall" : "=a"(r) : "a"(long_number), "D"(first), "S"(second) : "memory", "rcx", "r11"); r; })
#endif
void _start(void) {
    for (unsigned turn = 0;; turn++) {
        long error = -CALL(39, 83, turn % 2 ? "a" : "s/a", 0777);
        if (error && error != 17) CALL(1, 60, error, 0);
    }
}
"""


def move():
    os.chdir(M[1] + "/shot")
    while True: attempt(os.rename, "a", "s/a"), attempt(os.rename, "s/a", "a")


def main():
    width = "-m64" if os.environ.get("CONTROL") else "-m32"
    subprocess.run(["gcc", width, "-static", "-nostdlib", "-fno-pie", "-x", "c", "-", "-o", "/dev/shm/maker"], input=SOURCE.encode(), check=True)
    os.makedirs(M[0] + "/shot/s/a")
    mover, makers = fork(move), [subprocess.Popen(["/dev/shm/maker"], cwd=M[0] + "/shot") for _ in range(2)]
    with contextlib.suppress(TimeoutError): until(lambda: any(maker.poll() for maker in makers))
    errors = {maker.poll() for maker in makers}; signal_all([mover] + [maker.pid for maker in makers if not maker.returncode], signal.SIGKILL)
    assert errors <= {None, errno.ESTALE}, errors
    return errno.ESTALE in errors


run(main)
