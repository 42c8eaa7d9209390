# needs: kind=waits cores=2 seconds=32
"""A write to a hot file gives EIO, since its host and the masters are away, and takes effect after they are back. Right: once a call has failed, it changes nothing more."""
from tools import *
def main():
    files = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:3]]
    for file in files * 20: os.write(file, b".")
    # The lock's host is one of the three, so one of the other two has to send its append.
    away, answers = [pid(f"master-{n}") for n in range(3)], {}
    peers = ", ".join(open(f"{DIR}/run/node-{n}.ip").read().strip() for n in range(3))
    signal_all(away, signal.SIGSTOP)
    subprocess.run(["nft", f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {{ {peers} }} ip daddr {{ {peers} }} drop"], check=True)
    threads = [threading.Thread(target=lambda n=n: answers.update({n: attempt(os.write, files[n], b"<%d>" % n)})) for n in range(3)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    subprocess.run(["nft", "delete table ip t"], check=True), signal_all(away, signal.SIGCONT), until(lambda: not any(attempt(os.utime, top) for top in M)), time.sleep(3)
    log = open(M[3] + "/log", "rb").read().strip(b"."); print("the appends gave", answers, "while no node could reach another; the file now has", log)
    return any(answer == "EIO" and b"<%d>" % n in log for n, answer in answers.items())
run(main)
