# needs: kind=waits cores=2 seconds=12
"""A daemon freezes just as it has read a page's writeback from the kernel, and is fenced. The supervisor cannot drop that page, so `sendfile` shows it after
another node's fsynced write. Right: it waits or fails. And if the daemon wakes in time, the page's store is kept."""
from tools import *
import select
def wake_in_time():
    """With the masters paused, nobody is fenced however long this takes."""
    daemon, _, view, writer = store_and_freeze(2, "/kept"); masters = [pid(f"master-{n}") for n in range(3)]
    signal_all(masters, signal.SIGSTOP), writer.join(20); assert not writer.is_alive()
    libc.ptrace(17, daemon, None, None), signal_all([daemon] + masters, signal.SIGCONT)
    view.flush(); assert open(M[1] + "/kept", "rb").read(3) == b"old"
def main():
    (daemon, reader, view, _), (heard, told) = store_and_freeze(0, "/scene"), os.pipe(); save(M[1] + "/scene", b"new")
    threading.Thread(target=attempt, args=(os.sendfile, told, reader, 0, 3), daemon=True).start()
    seen = os.read(heard, 3) if select.select([heard], [], [], 2)[0] else "nothing"
    print("after another node's fsynced write, sendfile gives", seen); os.kill(daemon, signal.SIGKILL)
    return seen == b"old" or wake_in_time()
run(main)
