# needs: kind=waits cores=4 seconds=6
"""A program stores to two pages of a mapping, and another node reads the first or syncs the file, which may strike it off the list of those at risk.
The program stores again, and its node crashes. Right: the last store is there, or the next `fsync` fails, whether the file is hot or not."""
from tools import *
def prepare(name, is_hot, meet):
    save(M[0] + name, bytes(1 << 20))
    for n in range(40 * is_hot):
        with open(M[n % 2] + name, "a") as file: file.write("hot")
    view = mmap.mmap(os.open(M[0] + name, os.O_RDWR), 1 << 20)
    view[:3] = view[-3:] = b"one"; meet(os.open(M[1] + name, os.O_RDONLY | os.O_DIRECT)); view[-3:] = b"two"
    return view
def main():
    meetings = {"read": lambda file: os.preadv(file, [mmap.mmap(-1, 4096)], 0), "sync": os.fsync}
    views = {f"/{how}-{is_hot}": prepare(f"/{how}-{is_hot}", is_hot, meet) for how, meet in meetings.items() for is_hot in (0, 1)}
    time.sleep(2.5)                                              # for the daemon to review its list
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: logged("member removed", "master")); start()
    ends = {name: (attempt(os.fsync, os.open(M[0] + name, os.O_RDONLY)), open(M[1] + name, "rb").read(1 << 20)[-3:]) for name in views}
    print(ends)
    assert any(found != b"two" for _, found in ends.values())
    return any(error is None and found != b"two" for error, found in ends.values())
del M[2:]
run(main, "--size", "1G")
