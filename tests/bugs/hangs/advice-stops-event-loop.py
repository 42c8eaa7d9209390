# needs: kind=waits cores=2 seconds=5
"""A program has a log open only for writing, and gives it `POSIX_FADV_WILLNEED` just as another node appends. The kernel then locks a page for a read that no handle
could have made. The event loop raises the file's size, waits for that page, and so never answers the read. Right: the event loop waits for no page."""
from tools import *
ADVISED = []
def is_a_raise(thread, parts):
    header, _, byte, length = struct.unpack("4Q", memory_of(thread, parts, 32))
    return (byte, length) == (0, 1) and memory_of(thread, header + 4, 4) == struct.pack("i", 4)   # FUSE_NOTIFY_STORE
def judge(thread, arguments, answer):
    """Only so that the advice comes at the right moment."""
    if ADVISED and attempt(is_a_raise, thread, arguments[1]) is True: os.posix_fadvise(ADVISED.pop(), 0, 0, os.POSIX_FADV_WILLNEED)
    answer()
def main():
    save(M[1] + "/log", b"line\n"); daemon = pid("node-0")
    ADVISED.append(os.open(M[0] + "/log", os.O_WRONLY)); log = os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND)
    appender = threading.Thread(target=os.write, args=(log, b"line\n"), daemon=True); appender.start()
    def waits_for_a_page(): return "folio_wait" in open(f"/proc/{daemon}/wchan").read()
    until(lambda: not appender.is_alive() or waits_for_a_page() and not time.sleep(1) and waits_for_a_page())
    assert not ADVISED, "the size was never raised"
    if appender.is_alive(): print("the event loop is in\n" + open(f"/proc/{daemon}/stack").read()); return True
    assert open(M[0] + "/log", "rb").read() == b"line\n" * 2
del M[2:]
intercept(20, judge)   # writev
run(main)
