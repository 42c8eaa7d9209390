# needs: kind=busy cores=4 seconds=30
"""A program has begun a transaction in SQLite when its node's daemon is killed, or stopped, and started again. A program on another node takes the locks and
begins its own. The first goes on, opens the journal by its path, which leads into the new mount, and spoils it: it is the other's by now.
Right: the second program can undo its transaction, and the database is as it was last committed. The first can work again once it has opened it anew."""
from tools import *
import sqlite3
def step(db, text):
    try: return db.execute(text).fetchall()
    except sqlite3.Error as error: return str(error)
def kill(node): os.kill(pid(node), signal.SIGKILL); until(lambda: attempt(os.statvfs, M[0]) == "ENOTCONN")
def is_spoiled(name, *ends):
    connect = lambda node: sqlite3.connect(f"{M[node]}/{name}", isolation_level=None, timeout=20)
    maker = connect(2); maker.execute("create table t(id integer primary key, value, padding)")
    maker.execute("with recursive n(i) as (values(1) union all select i + 1 from n where i < 5000) insert into t select i, 'good', zeroblob(1000) from n"); maker.close()
    old, new, reader = connect(0), connect(1), connect(2)
    old.execute("begin immediate"), old.execute("select * from t where id = 1").fetchall()
    for end in ends:
        daemon = pid("node-0"); end("node-0"); until(lambda: not os.path.exists(f"/proc/{daemon}"))
        assert gw("up", DIR).returncode == 0
    new.execute("begin immediate"), new.execute("update t set value = 'temp'")   # more than SQLite's cache holds, so part is in the database already
    answers = step(old, "update t set value = 'mine' where id = 1"), step(old, "commit")
    new.execute("rollback"), new.close(), old.close()
    found = step(reader, "select value, count(*) from t group by value"); print(name, "gave", answers, "and has", found); reader.close()
    if found != [("good", 5000)]: return True
    assert answers != ([], [])
    again = connect(0); assert step(again, "update t set value = 'again' where id = 1") == []; again.close()
    return False
run(lambda: any([is_spoiled("killed", kill), is_spoiled("stopped", stop), is_spoiled("twice", kill, stop)]))
