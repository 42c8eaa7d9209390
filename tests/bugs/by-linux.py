"""Usage: GLOCKWORKS=target/quick/glockworks scripts/isolated python3 tests/bugs/by-linux.py [CASE]...
Tries the gateways' open bugs with Linux's own clients, and prints what each case saw. Run fetch-workstation first.
KERNEL is 6.1 or 6.12, and KINDS picks from ALL. OPTIONS is added to the mount's, SHARE to Samba's share, and NFSV4 to that block of Ganesha's."""
from workstation import *

CASES, OPTIONS = {}, os.environ.get("OPTIONS", "")
case = lambda *kinds: lambda work: CASES.setdefault(work.__name__, (work, kinds))
ALL = "smb", "3", "4.0", "4.1"


def append(name, data):
    file = os.open(M[1] + name, os.O_WRONLY | os.O_APPEND); os.write(file, data), os.fsync(file), os.close(file)


def reconnect(desk):
    end_sessions(samba); time.sleep(1)
    until(lambda: isinstance(desk("os.listdir('/w')"), list))


@case(*ALL)
def append_overwrites_line(desk, at):
    make(at + "log", b"start\n"); desk("f = os.open('log', os.O_WRONLY | os.O_APPEND);; os.write(f, b'desk 1\\n');; os.fsync(f)")
    append(at + "log", b"farm 1\n"); time.sleep(2)
    return desk("os.write(f, b'desk 2\\n'), os.fsync(f), os.close(f)"), contents(at + "log")


@case(*ALL)
def append_brings_old_page_back(desk, at):
    make(at + "log", b"state=old\n"); desk("f = os.open('log', os.O_RDWR | os.O_APPEND);; os.read(f, 99)")
    make(at + "log", b"state=new\n"); time.sleep(2)
    return desk("os.write(f, b'desk\\n'), os.fsync(f), os.close(f)"), contents(at + "log")


@case(*ALL)
def second_append_brings_old_page_back(desk, at):
    make(at + "log", b"state=old\n"); desk("f = os.open('log', os.O_RDWR | os.O_APPEND);; os.write(f, b'desk\\n'), os.fsync(f)")
    make(at + "log", b"state=new\n"); time.sleep(2)
    return desk("os.write(f, b'desk\\n'), os.fsync(f), os.close(f)"), contents(at + "log")


@case("smb")
def mapped_append_brings_old_page_back(desk, at):
    make(at + "log", b"state=old\n"); desk("f = os.open('log', os.O_RDWR | os.O_APPEND);; m = mmap.mmap(f, 0, prot=mmap.PROT_READ);; m[0]")
    make(at + "log", b"state=new\n"); time.sleep(2)
    return desk("os.write(f, b'desk\\n'), os.fsync(f), m.close(), os.close(f)"), contents(at + "log")


@case(*ALL)
def read(desk, at):
    make(at + "scene", b"the farm's")
    return desk("open('scene', 'rb').read()")


@case(*ALL)
def listing(desk, at):
    def churn():
        for n in range(10**9): write(f"{M[1]}{at}draft-{n}", b""), n >= 20 and os.unlink(f"{M[1]}{at}draft-{n - 20}"), time.sleep(0.002)
    for n in range(1000): write(f"{M[1]}{at}frame-{n}", b"")
    renderer = fork(churn); counts = [desk("sum(name.startswith('frame') for name in os.listdir('.'))") for _ in range(3)]
    os.kill(renderer, signal.SIGKILL), wait(renderer)
    return "of 1000 frames", counts


@case("smb", "4.1")
def links(desk, at):
    for folder in "library", "shot": os.mkdir(M[1] + at + folder)
    make(at + "library/tree", b"tree"), os.symlink("../library", M[1] + at + "shot/assets")
    make(at + "v1", b"take 1"), make(at + "draft", b"take 2"), os.symlink("v1", M[1] + at + "latest")
    return desk("os.system('/usr/bin/rm -r shot'), os.rename('draft', 'latest')"), os.path.exists(M[1] + at + "library/tree"), contents(at + "v1")


@case("smb", "4.1")
def read_only_flock(desk, at):
    make(at + "lock", b"")
    return desk("f = os.open('lock', os.O_RDONLY);; fcntl.flock(f, fcntl.LOCK_EX)"), farm_may_lock(at + "lock", fcntl.LOCK_SH), desk("os.close(f)")


@case("smb", "4.0", "4.1")
def flock(desk, at):
    make(at + "lock", b""); farm = os.open(M[1] + at + "lock", os.O_RDWR); fcntl.flock(farm, fcntl.LOCK_EX)
    seen = desk("f = os.open('lock', os.O_RDWR);; fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB) or 'granted'"); os.close(farm), desk("os.close(f)")
    return seen


@case(*ALL)
def record_lock(desk, at):
    make(at + "lock", b""); taken = desk("f = os.open('lock', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX | fcntl.LOCK_NB)")
    return taken, farm_may_lock(at + "lock"), desk("os.close(f)"), farm_may_lock(at + "lock")


@case("smb", "4.1")
def lock_test(desk, at):
    make(at + "lock", b"x"); desk("f = os.open('lock', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX, 1)"); before = farm_may_lock(at + "lock", fcntl.LOCK_SH)
    told = desk("struct.unpack('hhqqi4x', fcntl.fcntl(f, fcntl.F_GETLK, struct.pack('hhqqi4x', fcntl.F_RDLCK, 0, 0, 1, 0)))")
    return before, told, farm_may_lock(at + "lock", fcntl.LOCK_SH), desk("os.close(f)")


@case("smb", "4.1")
def close_frees_others_lock(desk, at):
    make(at + "lock", b"x"); desk("f = os.open('lock', os.O_RDONLY);; fcntl.flock(f, fcntl.LOCK_SH)")
    other = desk("import subprocess;; p = subprocess.Popen(['/usr/bin/flock', '-s', 'lock', 'cat'], stdin=-1, stdout=-1, bufsize=0);; p.stdin.write(b'x');; p.stdout.read(1)")
    before = farm_may_lock(at + "lock"); desk("os.close(f)"); time.sleep(2)
    return other, before, farm_may_lock(at + "lock"), desk("p.communicate()")


@case("smb", "4.1")
def second_open(desk, at):
    make(at + "cache", b"old old"); desk("f = os.open('cache', os.O_RDWR)"); CONTROL and desk("os.close(f)")
    make(at + "draft", b"new new"), os.rename(M[1] + at + "draft", M[1] + at + "cache"), time.sleep(10)
    return desk("g = os.open('cache', os.O_RDWR);; os.pread(g, 9, 0), os.pwrite(g, b'DESK', 0), os.fsync(g), os.close(g)"), CONTROL or desk("os.close(f)"), contents(at + "cache")


@case("smb")
def other_case(desk, at):
    make(at + "Take", b"the farm's")
    return desk("f = open('take', 'w');; f.write('desk');; f.close()"), {name: contents(at + name) for name in os.listdir(M[1] + at)}


@case("smb")
def reconnection_opens_other_file(desk, at):
    make(at + "cache", b"old old old"); desk("f = os.open('cache', os.O_RDWR)")
    make(at + "draft", b"new new new"), os.rename(M[1] + at + "cache", M[1] + at + "kept"), os.rename(M[1] + at + "draft", M[1] + at + "cache"), reconnect(desk)
    return desk("os.write(f, b'DESK'), os.fsync(f), os.close(f)"), contents(at + "cache"), contents(at + "kept")


@case("smb")
def reconnection_takes_lock_again(desk, at):
    make(at + "count", b"0"); desk("f = os.open('count', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX);; n = int(os.pread(f, 1, 0))")
    end_sessions(samba), add_one(at + "count"), reconnect(desk)
    return desk("os.pwrite(f, b'%d' % (n + 1), 0), os.fsync(f), fcntl.lockf(f, fcntl.LOCK_UN), os.close(f)"), contents(at + "count")


@case("4.0", "4.1")
def job_outlives_lock(desk, at):
    global ganesha
    make(at + "count", b"0"), make(at + "lock", b""); desk("f = os.open('lock', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX);; n = int(open('count').read())")
    ganesha.kill(), ganesha.wait(); ganesha = start_ganesha(); add_one(at + "count", at + "lock")
    return desk("g = os.open('count', os.O_WRONLY);; os.write(g, b'%d' % (n + 1)), os.fsync(g), os.close(g), fcntl.lockf(f, fcntl.LOCK_UN), os.close(f)"), contents(at + "count")


@case("smb")
def change_is_undone(desk, at):
    """This ends the gateway, so it runs only when it is named."""
    told = desk("f = os.open('draft', os.O_CREAT | os.O_WRONLY);; os.write(f, b'take 2'), os.fsync(f), os.close(f), os.rename('draft', 'scene'), os.fsync(os.open('.', os.O_RDONLY))")
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("fencing done"))
    return told, {name: contents(at + name) for name in os.listdir(M[1] + at)}


def main():
    global samba, ganesha
    samba, ganesha, desk = start_samba(), start_ganesha(), Workstation()
    for kind in os.environ.get("KINDS", " ".join(ALL)).split():
        desk.mount(kind, OPTIONS)
        for name, (work, kinds) in CASES.items():
            if kind in kinds and name in (sys.argv[1:] or CASES.keys() - {"change_is_undone"}):
                os.mkdir(M[1] + (at := f"/{name}-{kind}/")); until(lambda: desk(f"os.chdir('/w{at}')") is None)
                print(kind, name, work(desk, at), flush=True)


del M[3:]
run_gateway(main)
