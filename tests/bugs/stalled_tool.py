"""A repair or a format that stands still after its first writes, as when its machine is suspended or cut off."""
from tools import *


def loses_later_files(*words):
    """Holds the command once it has begun to empty the journals, runs it again, uses the volume, and lets the first go on. Needs only the store to run."""
    salt, header, woken, held, started = peek(journal(0)), journal(0), threading.Event(), threading.Event(), []
    def judge(thread, arguments, answer):
        if peek(header) != salt: held.set(), woken.wait()
        answer()
    def begin():                                                 # in a thread of its own, so that the filter is for this one child
        intercept(46, judge)                                     # sendmsg
        started.append(subprocess.Popen([BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
    starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
    second = gw(*words); assert second.returncode == 0, second.stderr
    start(); names = [f"/frame-{n}" for n in range(20)]
    for name in names: save(M[0] + name, name.encode() * 1000)
    leave_only_the_store(); woken.set()
    print("the first:", started[0].communicate(timeout=60)[0].splitlines()[-1:])
    if gw("fsck", "--config", DIR).returncode or started[0].returncode == 0: return True
    start(); return any(attempt(lambda: open(M[0] + name, "rb").read()) != name.encode() * 1000 for name in names)
