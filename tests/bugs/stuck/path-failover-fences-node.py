# needs: kind=waits cores=2 seconds=28
"""One node's path to the disk drops everything for 15 s, as in a multipath failover, on a farm that has a device's `disk_silence`. That node has a change that it has not synced,
and another node wants the file. Right: the reader waits and gets the change, no cache is emptied, and nobody is fenced."""
from tools import *
def main():
    address = re.search(r"--address=([\d.]+)", open(f"/proc/{pid('node-0')}/cmdline").read())[1]
    rules = [f"ip saddr {address} tcp dport 7400 drop", f"ip daddr {address} tcp sport 7400 drop"]
    save(M[0] + "/scene", b"old"); file = os.open(M[0] + "/scene", os.O_WRONLY)
    subprocess.run(["nft", "table ip cut { chain in { type filter hook input priority 0; " + "; ".join(rules) + "; }; }"], check=True)
    subprocess.Popen("sleep 15; nft delete table ip cut", shell=True)   # Now, since a later child would close the file, and wait for its commit.
    os.pwrite(file, b"new", 0); began = time.time()
    found = attempt(lambda: open(M[1] + "/scene", "rb").read()); waited = time.time() - began; time.sleep(6)
    print(f"{found} after {waited:.1f} s", *(complaints := logged("emptying the kernel's cache") + logged("marked dead")), sep="\n")
    if complaints: return True
    assert found == b"new" and waited > 14
run_with_timing("disk_silence = 18", main)
