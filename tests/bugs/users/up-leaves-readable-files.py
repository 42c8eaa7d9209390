# needs: kind=waits cores=4 seconds=2
"""Another user can read some files in a cluster's folder. Right: that user can reach nothing there but the mounts."""
from tools import *
def read():
    readable = [name for name in ("formatted", "tls/ca-cert.pem", "tls/client-cert.pem") if os.access(f"{DIR}/{name}", os.R_OK)]
    print("readable:", readable)
    return int(bool(readable))
def main():
    end = wait(fork(read, 1001)); assert end in (0, 1)
    return end
del M[1:]
run(main, "--size", "1G")
