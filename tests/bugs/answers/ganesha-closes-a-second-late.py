# needs: kind=waits cores=2 seconds=10
"""An NFSv3 workstation saves a script through the gateway of docs/gateways.md, and a node runs it at once. That gives ETXTBSY, until Ganesha next closes its descriptors.
Right: once its writer has closed a file, it can be run (P34, P163)."""
from gateway import *
def main():
    start_ganesha()
    for turn in range(10):
        make(name := f"/by-nfs/render-{turn}.sh", b"", 0o777)
        writer = Remote(3, name, os.O_WRONLY)
        assert writer.write(b"#!/bin/sh\n") == 10 and writer.sync() == writer.close() == 0
        try: subprocess.run([M[1] + name], check=True)
        except OSError as error:
            assert error.errno == errno.ETXTBSY, error
            return True
del M[2:]
run_gateway(main)
