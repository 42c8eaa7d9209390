# needs: kind=busy cores=4 seconds=14
"""A program has begun a transaction in SQLite when its node's daemon is killed, or stopped, and started again. A program on another node takes the locks and
begins its own. The first goes on, opens the journal by its path, which leads into the new mount, and spoils it: it is the other's by now.
Right: the first is killed, the second can undo its transaction, and the database is as it was last committed. A new program on the first node can work."""
from holders import *
run(lambda: any([sqlite_is_spoiled("killed", "crash"), sqlite_is_spoiled("stopped", "stop"), sqlite_is_spoiled("twice", "crash", "stop")]))
