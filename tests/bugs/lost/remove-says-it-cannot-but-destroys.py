# needs: kind=waits cores=2 seconds=20
"""A daemon crashes just after a job has made a name in a folder. Later, `remove` of a tree there took the folder's report of that for its own failure, said "cannot remove", and the timer then destroyed the tree.
Right: it succeeds, since nothing of its own was lost."""
from tools import *

def main():
    show = M[0] + "/show"; os.makedirs(show + "/renders"), save(show + "/renders/1.exr", b"frame"), subprocess.run(["sync", "-f", show], check=True)
    os.mkdir(show + "/scratch")
    os.kill(pid("node-0"), signal.SIGKILL)
    time.sleep(1), gw("up", DIR).check_returncode(); until(lambda: gw("status", "--config", DIR).returncode == 0); time.sleep(6)
    assert os.listdir(M[1] + "/show/renders") == ["1.exr"]
    done = gw("remove", show + "/renders"); print("remove:", done.returncode, done.stderr.strip()); time.sleep(1)
    print("another node sees", os.listdir(M[1] + "/show")), print(gw("remove", "--status", M[1]).stdout.strip())
    gw("remove", "--resume", M[1]); time.sleep(1); left = glob.glob(M[1] + "/show/**/1.exr", recursive=True) + glob.glob(M[1] + "/show/.*/1.exr")
    print("after the timer's run, the frame is at", left)
    return done.returncode != 0

run(main)
