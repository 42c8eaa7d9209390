# needs: kind=waits cores=2 seconds=25
"""A farm has a fence agent. A daemon crashes and is started again, or is fenced and joins again, with an empty cache. Its machine keeps its power,
and `FIONREAD` on a file that is still open there leaves out what another node then appends. Right: the machine has lost its power by then."""
from power import *
FIONREAD = 0x541b


def bytes_left(path: str, flags: int):
    file = os.open(path, flags); os.lseek(file, 1000, os.SEEK_SET)
    return lambda: struct.unpack("i", fcntl.ioctl(file, FIONREAD, bytes(4)))[0]


def crash() -> None:
    os.kill(pid("node-0"), signal.SIGKILL), time.sleep(0.5)
    gw("up", DIR, "--only", "node-0").check_returncode(), put_on_machine(pid("node-0"))


def order() -> None:
    gw("fence", "node-0", "--config", DIR).check_returncode()


def main() -> bool:
    use_power_switch()
    for fault, flags in (order, os.O_RDONLY), (crash, os.O_WRONLY):
        boot(); name = "/" + fault.__name__; save(M[1] + name, bytes(5000))
        program = Program(lambda: bytes_left(M[0] + name, flags)); assert program.first == "4000"
        removals = len(logged("fencing done"))
        fault(), until(lambda: len(logged("fencing done")) > removals), save(M[1] + name, bytes(6000))
        seen = program.sees(); print(f"{fault.__name__}: with 5000 bytes left, FIONREAD gives {seen}")
        if seen != "nothing" or not os.path.exists(POWERED_OFF): return True
    return False


use_nodes(2)
run(main, "--size", "1G")
