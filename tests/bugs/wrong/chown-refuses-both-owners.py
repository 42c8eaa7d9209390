# needs: kind=waits cores=2 seconds=4
"""While a file passes from one owner to another, one node refuses the old owner's `fchmod`, and after that another node refuses the new owner's.
Right: at every moment one of them owns it."""
from tools import *
OLD, NEW = 1001, 1002
def refused(user, file):
    return wait(fork(lambda: int(attempt(os.fchmod, file, 0o644) == "EPERM"), user)) == 1
def main():
    for n in range(3):
        save(path := f"{M[0]}/{n}", b""), os.chown(path, OLD, OLD)
        first, second = (os.open(f"{top}/{n}", os.O_RDONLY) for top in M[1:3]); os.utime(path)
        firewall = lambda verb: subprocess.run(["iptables", verb, "INPUT", "-d", open(f"{DIR}/run/node-2.ip").read().strip(), "-s", open(f"{DIR}/run/node-0.ip").read().strip(), "-j", "DROP"], check=True)
        firewall("-A"); giver = fork(lambda: os.chown(path, NEW, NEW)); time.sleep(0.3)   # node 2 hears of it late
        answers = refused(OLD, first), refused(NEW, second); firewall("-D"); assert wait(giver) == 0
        print("the old owner was refused, and then the new one:", answers)
        if all(answers): return True
run(main)
