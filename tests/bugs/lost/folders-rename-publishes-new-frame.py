# needs: kind=waits cores=2 seconds=10
"""Jobs make frames in temporary folders. Their node is fenced before they close, and nobody looks at what `close` gives. The folders are then renamed.
Right: a rename fails once if a frame beneath its folder is short or gone. It succeeds if the job has made the frame anew, or had removed it, and for any other folder."""
from tools import *

FRAME = b"new" * 4000
MUST_SUCCEED = "made-anew", "removed", "untouched"
SHOTS = "emptied", "gone", *MUST_SUCCEED


def trial(top: str) -> bool:
    frame = lambda shot, node=0, ending=".tmp": f"{M[node]}/{top}/{shot}{ending}/beauty/frame"
    for shot in SHOTS:
        os.makedirs(os.path.dirname(frame(shot)))
    written, tell = os.pipe()

    def write() -> None:   # In a child, since each program that this script starts would close the files.
        make = lambda shot: os.open(frame(shot), os.O_CREAT | os.O_WRONLY)
        files = [make("emptied"), make("removed")]
        assert libc.syncfs(files[0]) == 0
        for file in files + [make("gone"), make("made-anew")]:
            os.write(file, FRAME)
        os.write(tell, b"."), signal.pause()

    daemon, job = pid("node-0"), fork(write)
    os.read(written, 1), os.kill(daemon, signal.SIGSTOP)
    gw("fence", "node-0", "--config", DIR).check_returncode(), os.kill(daemon, signal.SIGCONT)
    os.kill(job, signal.SIGKILL), wait(job)
    until(lambda: not attempt(save, frame("made-anew"), FRAME)), os.unlink(frame("removed"))
    publish = lambda shot: attempt(os.rename, f"{M[0]}/{top}/{shot}.tmp", f"{M[0]}/{top}/{shot}")
    errors = {shot: publish(shot) for shot in reversed(SHOTS)}
    print(errors)
    assert not any(errors[shot] for shot in MUST_SUCCEED)
    assert all(error == "EIO" and not publish(shot) for shot, error in errors.items() if error)
    is_whole = lambda shot: attempt(lambda: open(frame(shot, 1, ""), "rb").read()) == FRAME
    return any(not errors[shot] and not is_whole(shot) for shot in SHOTS[:2])


del M[2:]
run(lambda: trial("show"), "--size", "1G")
