# needs: kind=waits cores=2 seconds=8
"""A program has begun a transaction in SQLite, with its default rollback journal, when its node is fenced. A program on another node takes the locks and
begins one of its own. The first goes on, and writes to the journal, which is now the other's, since only the handle that held the lock is refused.
Right: the first is killed, the second can undo its transaction, and the database is as it was last committed. A new program on the first node can work."""
from holders import *
run(lambda: sqlite_is_spoiled("db", "fence"))
