# needs: kind=waits cores=2 seconds=30
"""A thread waits for the lock of a pipe, and so looks like a call in one of the mount's queues. When it has waited for 17 s, the masters pause for 12 s.
A call that begins then is queued with nobody, and gives EIO after 8 s. Right: it has 25 s of its own, and so outlasts the outage."""
from watch import *
import socket
took = Figures(1)
def pose():
    (_, pipe), (source, _feeder) = os.pipe(), socket.socketpair()
    threading.Thread(target=os.splice, args=[source.fileno(), pipe, 1]).start(); time.sleep(0.2); os.write(pipe, b"!")
def young_call():
    began = time.monotonic(); answer = attempt(os.mkdir, M[0] + "/folder/new"); took[0] = time.monotonic() - began
    print(f"it gave {answer or 'no error'} after {took[0]:.1f} s")
    return int(answer == "EIO")
def main():
    os.mkdir(M[1] + "/folder"); file = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    def sync():
        while True: attempt(os.write, file, b"x"), attempt(os.fsync, file)
    others = [fork(pose, 54321), fork(sync)]
    for _ in range(17):                                          # ages are followed only while requests wait
        signal_all([pid("store")], signal.SIGSTOP), time.sleep(0.4), signal_all([pid("store")], signal.SIGCONT), time.sleep(0.6)
    masters = [pid(name[:-4]) for name in os.listdir(DIR + "/run") if re.fullmatch(r"master-\d+\.pid", name)]
    signal_all(masters, signal.SIGSTOP); young = fork(young_call); within(12, lambda: took[0]); signal_all(masters, signal.SIGCONT)
    signal_all(others, signal.SIGKILL)
    return wait(young) == 1 and took[0] < 20
run(main)
