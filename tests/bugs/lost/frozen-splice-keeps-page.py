# needs: kind=waits cores=2 seconds=12
"""A daemon freezes with a page's writeback in its pipe: after its `splice`, and before its `read`. If the supervisor cannot find that request, it cannot drop the page.
Right: once the node is fenced, `sendfile` waits or fails. And if the daemon wakes in time, the page's store is kept."""
import select

from tools import *

PTRACE_DETACH = 17


def shows_the_old_page() -> bool:
    daemon, reader, _view, _writer = store_and_freeze(0, "/scene", in_the_pipe=True)
    save(M[1] + "/scene", b"new")
    heard, told = os.pipe()
    threading.Thread(target=attempt, args=(os.sendfile, told, reader, 0, 3), daemon=True).start()
    seen = os.read(heard, 3) if select.select([heard], [], [], 2)[0] else "nothing"
    print("after another node's fsynced write, sendfile gives", seen)
    os.kill(daemon, signal.SIGKILL)
    return seen == b"old"


def hides_the_writeback() -> bool:
    """With the masters paused, nobody is fenced however long this takes."""
    daemon, _reader, view, writer = store_and_freeze(2, "/kept", in_the_pipe=True)
    masters = [pid(f"master-{n}") for n in range(3)]
    signal_all(masters, signal.SIGSTOP)
    writer.join(20)
    is_hidden = writer.is_alive()
    print("the supervisor has", "not" * is_hidden, "answered the writeback")
    libc.ptrace(PTRACE_DETACH, daemon, None, None)
    signal_all([daemon] + masters, signal.SIGCONT)
    view.flush()
    assert open(M[1] + "/kept", "rb").read(3) == b"old"
    return is_hidden


run(lambda: hides_the_writeback() or shows_the_old_page())
