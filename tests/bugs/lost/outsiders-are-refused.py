# needs: kind=waits cores=2 seconds=5
"""The daemon cannot see a program outside its process namespace, and used to guess for it. Right: such a program gets EACCES, the log says what to do,
and nothing changes for those inside. A container beneath the daemon is not outside: it is served, with its supplementary groups and the flags of its calls."""
from rig import *

APART, USER, CREW = "/dev/shm/apart", 54321, 54322


def error_of(call):
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno]


def in_a_container(work, user):
    def enter():
        assert libc.unshare(0x20000000) == 0  # CLONE_NEWPID
        return wait(fork(become))

    def become():
        os.setgroups([CREW]), os.setgid(user), os.setuid(user)
        return work()

    return wait(fork(enter))


def container_is_served():
    os.mkdir(shot := M[0] + "/crew", 0o700)
    os.chown(M[1] + "/crew", 0, CREW), os.chmod(M[1] + "/crew", 0o770)

    def work():
        assert os.getpid() == 1
        os.mkdir(shot + "/take"), os.rename(shot + "/take", shot + "/done")
        here, there = os.open(shot + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/crew/log", os.O_WRONLY | os.O_APPEND)
        for _ in range(5):
            os.write(there, b"a"), os.pwritev(here, [b"b"], 0, os.RWF_APPEND)
        return open(shot + "/log").read() != "ab" * 5

    return in_a_container(work, USER) == 0


def outsider_is_refused():
    os.makedirs(M[0] + "/shot/take"), os.mknod(M[0] + "/frame"), os.mkdir(APART)
    # The insider keeps the root's attributes cached, so that our walks get as far as checking the entry of its directory.
    insider = f"""{BIN} mount --config {DIR} {APART} 2>{DIR}/log/apart.log &
                  until cd {APART}/shot/take 2>/dev/null; do sleep 0.1; done
                  while echo $(/bin/pwd -P 2>&1) && read line; do sleep $line; stat {APART} >/dev/null; done; cd /; kill $!; wait"""
    subprocess.run(["mount", "--make-shared", "/dev/shm"], check=True)
    node = subprocess.Popen(["unshare", "-pfm", "--propagation", "unchanged", "--mount-proc", "bash", "-c", insider],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    paths, walks = {node.stdout.readline().strip()}, set()
    for pause in "0", "2.5":
        print(pause, file=node.stdin), paths.add(node.stdout.readline().strip())
        # Only the first may be told otherwise, to spare the entry.
        errors = [error_of(lambda: os.listdir(APART + "/shot/take")) for _ in range(2)]
        walks |= {errors[0].replace("ENOMEM", "EACCES") if errors[0] else None, errors[1]}
    calls = {"list": lambda: os.listdir(APART), "read": lambda: open(APART + "/frame").close(), "create": lambda: open(APART + "/new", "w").close(),
             "mkdir": lambda: os.mkdir(APART + "/folder"), "chmod": lambda: os.chmod(APART, 0o700), "unlink": lambda: os.unlink(APART + "/frame"),
             "rename": lambda: os.rename(APART + "/frame", APART + "/moved")}
    errors, usage = {name: error_of(call) for name, call in calls.items()}, error_of(lambda: os.statvfs(APART))
    print("0", file=node.stdin), paths.add(node.stdout.readline().strip()), node.stdin.close(), node.wait()
    said = logged("run the node in the machine's own namespace", "apart")
    print(errors, f"walks: {walks}", f"statfs: {usage}", f"the insider is in {paths}", *said, sep="\n")
    return (set(errors.values()) == walks == {"EACCES"} and usage is None and len(said) == 1
            and paths == {APART + "/shot/take"} and sorted(os.listdir(M[0])) == ["crew", "frame", "shot"])


def main():
    print("the container is served:", served := container_is_served())
    return not (outsider_is_refused() and served)


del M[2:]
run(main)
