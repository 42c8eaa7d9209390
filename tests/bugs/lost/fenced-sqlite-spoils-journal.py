# needs: kind=waits cores=2 seconds=8
"""A program has begun a transaction in SQLite, with its default rollback journal, when its node is fenced. A program on another node takes the locks and
begins one of its own. The first goes on, and writes to the journal, which is now the other's, since only the handle that held the lock is refused.
Right: the second program can undo its transaction, and the database is as it was last committed. The first can work again once it has opened it anew."""
from tools import *
import sqlite3
def connect(node): return sqlite3.connect(M[node] + "/db", isolation_level=None, timeout=20)
def step(db, text):
    try: return db.execute(text).fetchall()
    except sqlite3.Error as error: return str(error)
def main():
    maker = connect(2); maker.execute("create table t(id integer primary key, value, padding)")
    maker.execute("with recursive n(i) as (values(1) union all select i + 1 from n where i < 5000) insert into t select i, 'good', zeroblob(1000) from n"); maker.close()
    old, new = connect(0), connect(1)
    old.execute("begin immediate"), old.execute("select * from t where id = 1").fetchall()
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    new.execute("begin immediate"), new.execute("update t set value = 'temp'")   # more than SQLite's cache holds, so part is in the database already
    assert "disk I/O error" in (step(old, "update t set value = 'mine' where id = 1"), step(old, "commit"))
    new.execute("rollback"), new.close(), old.close()
    found = step(connect(2), "select value, count(*) from t group by value"); print("the database has", found)
    if found != [("good", 5000)]: return True
    assert step(connect(0), "update t set value = 'again' where id = 1") == []
    return False
run(main)
