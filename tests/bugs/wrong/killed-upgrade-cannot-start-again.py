# needs: kind=waits cores=2 seconds=30
"""An upgrade is killed at one of its renames, and is run again. If it was making the copy's folder, every later run failed with "File exists".
Right: wherever it is killed, the next run ends with the whole volume in today's format."""
from tools import *
import itertools
ARCHIVE, RENAME, EXCHANGE = os.path.dirname(os.path.abspath(__file__)) + "/../../volumes/49bafaa-crashed.tar.xz", 82, 316
UPGRADE = "upgrade", "--fence-crashed", "--config", DIR
def is_killed_at(call, fatal):
    counts, ended = itertools.count(1), []
    def judge(thread, arguments, answer): os.kill(thread, signal.SIGKILL) if next(counts) == fatal else answer()
    def begin(): intercept(call, judge), ended.append(gw(*UPGRADE))   # in a thread of its own, so that the filter is for this one child
    shutil.rmtree(DIR, ignore_errors=True), os.makedirs(DIR), subprocess.run(["tar", "-xf", ARCHIVE, "-C", DIR], check=True)
    starter = threading.Thread(target=begin); starter.start(), starter.join()
    assert ended[0].returncode in (0, -signal.SIGKILL), ended
    return ended[0].returncode
reports = set()
for call in RENAME, EXCHANGE:
    for fatal in itertools.takewhile(lambda fatal: is_killed_at(call, fatal), itertools.count(1)):
        if (again := gw(*UPGRADE)).returncode: print(again.stderr), verdict(True)
        check = gw("fsck", "--config", DIR); assert check.returncode == 0, check
        print("killed at call", call, "number", fatal), reports.add(check.stdout.split(" files")[0])
assert reports == {gw("fsck", "--config", DIR).stdout.split(" files")[0]}, reports
verdict(False)
