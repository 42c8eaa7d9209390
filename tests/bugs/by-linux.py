"""Usage: GLOCKWORKS=target/quick/glockworks scripts/isolated python3 tests/bugs/by-linux.py [CASE]...
Linux's own clients try what could go wrong through a gateway, in a folder of the farm's and in a published one. A case may be refused, but must not answer wrongly, except for those that it does on ext4 too.
Run fetch-workstation first. KERNEL is 6.1 or 6.12, and KINDS picks from ALL."""
from workstation import *
from nfs_client import FARM, Desk, Refused, xdr

CASES, ALL = {}, ("smb", "3", "4.1")
case = lambda *kinds: lambda work: CASES.setdefault(work.__name__, (work, kinds))
# By SMB. lost/workstations-fare-worse-than-on-ext4.py compares them.
AS_ON_EXT4 = {("second_open_reads_file_moved_aside", "farm"), ("exclusive_lock_is_shared", "by-smb"), ("two_desks_append", "by-smb"), ("two_desks_lock", "by-smb")}
refused = lambda answer: isinstance(answer, str) and answer.startswith("E")


def farm(work):
    try: return work()
    except OSError as error: return errno.errorcode[error.errno]


def append(name, data):
    with open(M[1] + name, "ab", 0) as file: file.write(data), os.fsync(file)


def replace(name, data): make(name + ".draft", data), os.rename(M[1] + name + ".draft", M[1] + name)


def add_one(counter, lock):
    with open(M[1] + lock, "r+b") as guard, open(M[1] + counter, "r+b") as file:
        fcntl.lockf(guard, fcntl.LOCK_EX), os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0), os.fsync(file)


def lock_on_farm(name):
    with open(M[1] + name, "r+b") as file: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def make(name, data, mode=0o666):
    """As the farm, whichever side may."""
    save(M[1] + name, data), os.chmod(M[1] + name, mode)


def reconnect():
    end_sessions(samba.server), time.sleep(1), until(lambda: isinstance(desk("os.listdir('/w')"), list))


def put(name, data):
    """Whichever side may make the file does so."""
    if refused(farm(lambda: make(at + name, data))): assert desk(f"f = os.open('{name}', os.O_CREAT | os.O_WRONLY, 0o666);; os.write(f, {data});; os.fsync(f);; os.close(f)") is None


# Each returns whether it was wrong, and what it saw.
@case(*ALL)
def reads_and_publishes():
    if "by-" not in at: make(at + "frame", b"take 1"); seen = desk("open('frame', 'rb').read()")
    else: desk("f = open('draft', 'wb');; f.write(b'take 1');; f.close();; os.rename('draft', 'scene')"); seen = farm(lambda: contents(at + "scene"))
    return seen != b"take 1", seen


@case(*ALL)
def append_overwrites_line():
    put("log", b"start\n")
    if refused(opened := desk("f = os.open('log', os.O_WRONLY | os.O_APPEND)")): return False, "desk " + opened
    desk("os.write(f, b'desk\\n'), os.fsync(f)"); farms = farm(lambda: append(at + "log", b"farm\n")); desk("os.write(f, b'desk\\n'), os.close(f)")
    return not farms and b"farm" not in contents(at + "log"), f"farm {farms}", contents(at + "log")


@case("3", "4.1")
def append_brings_old_page_back():
    put("log", b"state=old\n")
    if refused(opened := desk("f = os.open('log', os.O_RDWR | os.O_APPEND);; os.read(f, 99)")): return False, "desk " + opened
    farms = farm(lambda: make(at + "log", b"state=new\n")); desks = desk("os.write(f, b'desk\\n'), os.fsync(f), os.close(f)")
    return not farms and b"new" not in contents(at + "log"), f"farm {farms}, desk {desks}", contents(at + "log")


@case("smb")
def close_deletes_frame():
    put("frame", b"bad take"); desk("f = os.open('frame', os.O_RDONLY)")
    told = sh("smbclient", "-s", HERE + "/smb.conf", "-U", "nobody%secret", "//127.0.0.1/" + share, "-c", f"del {at.split('/')[-2]}/frame").stdout
    farms = farm(lambda: make(at + "frame", b"good take")); desk("os.close(f)"); time.sleep(3)
    return not farms and not os.path.exists(M[1] + at + "frame"), f"farm {farms}, desk {told[:31]}", os.listdir(M[1] + at)


@case("smb", "4.1")
def exclusive_lock_is_shared():
    put("guard", b"x")
    desks = desk("f = os.open('guard', os.O_RDONLY);; fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB)")
    with open(M[1] + at + "guard") as file: farms = farm(lambda: fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB))
    desk("os.close(f)")
    return not desks and not farms, f"farm {farms}, desk {desks}"


@case("smb", "4.1")
def shared_lock_is_refused_or_holds():
    put("guard", b"x")
    desks = desk("f = os.open('guard', os.O_RDONLY);; fcntl.lockf(f, fcntl.LOCK_SH | fcntl.LOCK_NB)"); farms = farm(lambda: lock_on_farm(at + "guard")); desk("os.close(f)")
    return not desks and not farms, f"farm {farms}, desk {desks}"


@case("smb")
def second_open_loses_write():
    put("cache", b"old old")
    if refused(opened := desk("f = os.open('cache', os.O_RDWR)")): return False, "desk " + opened
    farms = farm(lambda: replace(at + "cache", b"new new")); time.sleep(2)
    desks = desk("g = os.open('cache', os.O_RDWR);; os.pwrite(g, b'DESK', 0), os.fsync(g), os.close(g)"); desk("os.close(f)")
    return not refused(desks) and b"DESK" not in contents(at + "cache"), f"farm {farms}", contents(at + "cache")


def second_read(change):
    put("frame", b"old"); desk("f = os.open('frame', os.O_RDONLY)")
    farms = farm(change); time.sleep(2)
    seen = desk("g = os.open('frame', os.O_RDONLY);; os.read(g, 9)"); desk("os.close(f)"), desk("os.close(g)")
    return not farms and seen == b"old", f"farm {farms}", seen


@case("smb")
def second_open_reads_replaced_file(): return second_read(lambda: replace(at + "frame", b"new"))
@case("smb")
def second_open_reads_file_moved_aside(): return second_read(lambda: os.rename(M[1] + at + "frame", M[1] + at + "kept") or make(at + "frame", b"new"))


@case("smb")
def old_time():
    put("frame", b"take 1"); farm(lambda: os.utime(M[1] + at + "frame", (10**9, 10**9))); desk("f = os.open('frame', os.O_RDONLY)")
    farms = farm(lambda: make(at + "frame", b"take 2")); time.sleep(2)
    given = struct.unpack_from("<24xQ", Station().create(at[1:].replace("/", "\\") + "frame", READ))[0] // 10**7 - 11644473600; desk("os.close(f)")
    return abs(given - os.stat(M[1] + at + "frame").st_mtime) > 9, f"farm {farms}", given


@case("smb")
def links_and_case():
    if "by-" in at: return False, "-"
    make(at + "Take", b"take 1"), os.symlink("Take", M[1] + at + "latest")
    return False, desk("open('take').read()"), desk("open('latest').read()")


@case("smb")
def reconnection_writes_other_file():
    put("cache", b"old old")
    if refused(opened := desk("f = os.open('cache', os.O_RDWR)")): return False, "desk " + opened
    farms = farm(lambda: replace(at + "cache", b"new new")); reconnect()
    desks = desk("os.write(f, b'DESK'), os.fsync(f), os.close(f)")
    return contents(at + "cache") == b"DESKnew", f"farm {farms}, desk {desks}", contents(at + "cache")


@case("smb")
def reconnection_reads_other_file():
    put("frame", b"old"); desk("f = os.open('frame', os.O_RDONLY)")
    farms = farm(lambda: replace(at + "frame", b"new")); reconnect(); seen = desk("os.read(f, 9)"); desk("os.close(f)")
    return seen == b"new", f"farm {farms}", seen


def lose_lock(fault, guard):
    put("count", b"0"), guard == "count" or put(guard, b"")
    if refused(locked := desk(f"f = os.open('{guard}', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX);; n = int(open('count').read() if '{guard}' != 'count' else os.pread(f, 1, 0))")): return False, "desk " + locked
    fault(); farms = farm(lambda: add_one(at + "count", at + guard))
    if guard == "count": reconnect()
    desks = desk(f"g = f if '{guard}' == 'count' else os.open('count', os.O_WRONLY);; os.pwrite(g, b'%d' % (n + 1), 0), os.fsync(g), os.close(f)")
    return not farms and not refused(desks) and contents(at + "count") == b"1", f"farm {farms}, desk {desks}", contents(at + "count")


def restart_ganesha():
    global ganesha
    os.kill(ganesha.server, signal.SIGKILL), ganesha.process.wait(); ganesha = start_ganesha()


@case("smb")
def reconnection_takes_lock_again(): return lose_lock(lambda: end_sessions(samba.server), "count")
@case("4.1")
def job_outlives_lock(): return lose_lock(restart_ganesha, "guard")


def other_desk(name):
    desk = Station(share); return desk, desk.open(at.split("/")[-2] + "\\" + name, READ | WRITE)


@case("smb")
def two_desks_append():
    if "by-" not in at: return False, "-"
    put("log", b"start\n"), desk("f = os.open('log', os.O_WRONLY | os.O_APPEND);; os.write(f, b'one\\n'), os.fsync(f)")
    other, file = other_desk("log"); other.write(file, b"two\n", other.size(file)), other.close(file); desk("os.write(f, b'one\\n'), os.close(f)")
    return b"two" not in contents(at + "log"), contents(at + "log")


@case("smb")
def two_desks_lock():
    if "by-" not in at: return False, "-"
    put("count", b"0"), desk("f = os.open('count', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX);; n = int(os.pread(f, 1, 0))"), end_sessions(samba.server), time.sleep(1)
    other, file = other_desk("count"); assert other.lock(file, EXCLUSIVE) == 0; other.write(file, b"1"), other.close(file), reconnect()
    desks = desk("os.pwrite(f, b'%d' % (n + 1), 0), os.fsync(f), os.close(f)")
    return not refused(desks) and contents(at + "count") == b"1", desks, contents(at + "count")


@case("4.1")
def two_desks_lock_by_nfs():
    if "by-" not in at: return False, "-"
    put("guard", b""), desk("f = os.open('guard', os.O_RDWR);; fcntl.lockf(f, fcntl.LOCK_EX)"), restart_ganesha()
    def rival():
        other = Desk(1); folder = [*FARM, *(xdr(15, it) for it in at.strip("/").split("/"))]
        opened = other.call(*folder, xdr(18, 0, 3, 0, other.client, "opener", 0, 0, "guard"))[:16]
        other.call(*folder, xdr(15, "guard"), xdr(12, 2, 0, bytes(8), b"\xff" * 8, 1, 0, opened, 0, other.client, "locker"))
    def answer():
        try: return rival() or "granted"
        except Refused as status: return {10013: "grace", 10010: "denied"}[status.args[0]]
    answers = [answer()]; desk("os.listdir('.')"), time.sleep(8), answers.append(answer()), desk("os.close(f)")
    return "granted" in answers, answers


@case("3")
def new_mask():
    if "by-" in at: return False, "-"
    make(at + "scene", b"the ending", 0o644); fetch = lambda: sh("nfs-cat", f"{url(at[1:] + 'scene', 3)}&uid={ARTIST}&gid={ARTIST}").stdout
    assert fetch() == b"the ending"; sh("setfacl", "-m", f"u:{ARTIST}:r,m::w", M[1] + at + "scene", check=True)
    return (seen := fetch()) == b"the ending", seen


def main():
    global samba, ganesha, desk, at, share
    samba, ganesha, desk, wrong = start_samba(), start_ganesha(), Workstation(), []
    for kind in os.environ.get("KINDS", " ".join(ALL)).split():
        for top in "", "/by-smb" if kind == "smb" else "/by-nfs":
            share = top[1:] if kind == "smb" and top else "farm"
            desk.mount(kind, share); base = "/w" + top * (share == "farm")
            for name, (work, kinds) in CASES.items():
                if kind not in kinds or name not in (sys.argv[1:] or CASES): continue
                at = f"{top}/{name}-{kind}/"; there = f"{base}/{name}-{kind}"
                assert not refused(farm(lambda: os.mkdir(M[1] + at))) or desk(f"os.mkdir('{there}')") is None
                until(lambda: desk(f"os.chdir('{there}')") is None)
                is_wrong, *seen = work(); is_usual = kind == "smb" and (name, share) in AS_ON_EXT4; wrong += [name] * (is_wrong and not is_usual)
                print("ok   " if not is_wrong else "ext4 " if is_usual else "WRONG", kind, "published" if top else "farm's", name, *seen, flush=True)
    return wrong


del M[2:]
run_gateway(main)
