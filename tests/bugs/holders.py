"""For the scripts in which a node loses its locks: the ways to make it, and programs whose fate can be asked."""
from tools import *
MARKS = os.open(tempfile.mkdtemp(dir="/dev/shm"), os.O_RDONLY)   # by descriptor, since some programs change their root
MARK_FOLDER = os.readlink(f"/proc/self/fd/{MARKS}"); os.chmod(MARK_FOLDER, 0o777)


def mark(name):
    os.symlink(str(os.getpid()), name, dir_fd=MARKS)


def marker(name, seconds=40):
    """The process that makes this mark."""
    until(lambda: attempt(lambda: os.readlink(name, dir_fd=MARKS)) != "ENOENT", seconds)
    return int(os.readlink(name, dir_fd=MARKS))


def idle(name):
    mark(name), time.sleep(400)


def is_dead(process):
    states = [attempt(lambda: open(path).read().rpartition(")")[2].split()[0]) for path in glob.glob(f"/proc/{process}/task/*/stat")]
    return all(state in ("Z", "X", "ENOENT", "ESRCH") for state in states)


def was_killed(process, reason):
    """Whether the node's log says so, once, and it has come true."""
    lines = [line for line in logged("killed a program", "node-0") if f"process={process} " in line]
    assert len(lines) <= 1 and all(reason in line for line in lines), lines
    return bool(lines) and until(lambda: is_dead(process), 10) is None


def masters():
    return [pid(os.path.basename(path)[:-4]) for path in glob.glob(DIR + "/run/master*.pid")]


def cut_off(node):
    address = open(f"{DIR}/run/{node}.ip").read().strip()
    for side in "-s", "-d": subprocess.run(["iptables", "-A", "INPUT", side, address, "-j", "DROP"], check=True)


def lose_locks(fault="fence", meanwhile=lambda: None, processes=()):
    """Returns once the first node serves calls again. A `massacre` needs that node's `processes`."""
    joins, removals, daemon = len(logged("joined", "node-0")), len(logged("fencing done")), pid("node-0")
    if fault == "fence": assert gw("fence", "node-0", "--config", DIR).returncode == 0
    elif fault == "pause": os.kill(daemon, signal.SIGSTOP), until(lambda: len(logged("fencing done")) > removals)
    elif fault == "crash": os.kill(daemon, signal.SIGKILL)
    elif fault == "massacre": signal_all(processes, signal.SIGSTOP), signal_all(processes[::-1], signal.SIGKILL)
    else: stop("node-0")
    # Its programs can still read old pages, so only an operator's word frees the locks.
    if fault == "massacre": until(lambda: gw("fence", "node-0", "--is-off", "--config", DIR).returncode == 0 or len(logged("fencing done")) > removals)
    meanwhile()
    if fault == "pause": os.kill(daemon, signal.SIGCONT)
    elif fault != "fence": until(lambda: is_dead(daemon)), start()
    until(lambda: len(logged("joined", "node-0")) > joins and isinstance(attempt(os.listdir, M[0]), list))


def sqlite_is_spoiled(name, *faults):
    """A program has begun a transaction when its node loses its locks. One on another node begins its own, and the first is told to go on."""
    import sqlite3
    def step(db, text):
        try: return db.execute(text).fetchall()
        except sqlite3.Error as error: return str(error)
    connect = lambda node: sqlite3.connect(f"{M[node]}/{name}", isolation_level=None, timeout=20)
    maker = connect(2); maker.execute("create table t(id integer primary key, value, padding)")
    maker.execute("with recursive n(i) as (values(1) union all select i + 1 from n where i < 5000) insert into t select i, 'good', zeroblob(1000) from n"); maker.close()
    def old():
        db = connect(0); db.execute("begin immediate"), db.execute("select * from t where id = 1").fetchall(), mark(name), marker(name + ".go", 200)
        print("the old holder got", step(db, "update t set value = 'mine' where id = 1"), step(db, "commit"))
    holder = fork(old); marker(name)
    for fault in faults: lose_locks(fault)
    new = connect(1); new.execute("begin immediate"), new.execute("update t set value = 'temp'")   # more than SQLite's cache holds, so part is in the database already
    mark(name + ".go"); end = wait(holder); new.execute("rollback"), new.close()
    reader = connect(2); found = step(reader, "select value, count(*) from t group by value"); reader.close(); print(name, "has", found)
    if found != [("good", 5000)]: return True
    assert end == -signal.SIGKILL and was_killed(holder, "fcntl lock")
    again = connect(0); assert step(again, "update t set value = 'again' where id = 1") == []; again.close()
    return False
