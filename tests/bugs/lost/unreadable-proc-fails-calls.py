# needs: kind=waits cores=4 seconds=10
"""A daemon with no descriptors left cannot read /proc, and took that for a caller that it must guess for. A `read` into a mapping was lost though `msync`
confirmed it, and a member of a group was refused. Right: such a call works or fails with EIO, and works again once there are descriptors."""
from rig import *
import resource

SIZE, USER, CREW = 1 << 20, 54321, 54322


@contextlib.contextmanager
def no_descriptors():
    limits = resource.prlimit(pid("node-0"), resource.RLIMIT_NOFILE)
    resource.prlimit(pid("node-0"), resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(pid("node-0"), resource.RLIMIT_NOFILE, limits)


def read_into_a_mapping(name, circumstances):
    source, target = (os.open(f"{M[0]}/{name}-{part}", os.O_CREAT | os.O_RDWR) for part in "ab")
    os.ftruncate(target, SIZE), os.pwrite(source, b"x", SIZE)
    mapping, outcomes = mmap.mmap(target, SIZE), set()
    mapping[:] = bytes(SIZE)

    def map_again():
        while True:
            mmap.mmap(target, 4096).close(), time.sleep(0.0005)

    other = fork(map_again)
    for turn in range(1, 21):
        os.pwrite(source, bytes([turn]) * SIZE, 0)
        try:
            with circumstances():
                os.preadv(source, [mapping], 0)
            mapping.flush(), outcomes.add("kept" if mapping[:] == bytes([turn]) * SIZE else "lost")
        except OSError as error:
            outcomes.add(errno.errorcode[error.errno])
    os.kill(other, signal.SIGKILL), wait(other)
    return outcomes


def create_as_a_member(name, circumstances):
    os.mkdir(f"{M[0]}/{name}", 0o700), os.chown(f"{M[1]}/{name}", 0, CREW), os.chmod(f"{M[1]}/{name}", 0o770)

    def create(file):
        os.setgroups([CREW]), os.setgid(USER), os.setuid(USER)
        try:
            os.mknod(f"{M[0]}/{name}/{file}")
        except OSError as error:
            return error.errno

    assert wait(fork(lambda: create("first"))) == 0
    with circumstances():
        return {errno.errorcode.get(wait(fork(lambda: create("second"))), "kept")}


def main():
    cases = read_into_a_mapping, create_as_a_member
    short = [case(f"short-{case.__name__}", no_descriptors) for case in cases]
    afterwards = [case(case.__name__, contextlib.nullcontext) for case in cases]
    print(f"with no descriptors: {short}; afterwards: {afterwards}")
    return any(outcomes - {"kept", "EIO"} for outcomes in short) or afterwards != [{"kept"}] * len(cases)


del M[2:]
run(main)
