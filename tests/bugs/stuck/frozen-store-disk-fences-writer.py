# needs: kind=waits cores=2 seconds=12
"""The store's own disk takes no write for 10 s, while the host's cache goes on answering reads. The one node that is syncing reports a stalled
flush. The idle nodes have nothing to make durable, so their flushes succeed at once, and the writer is fenced for standing out.
A disk that has stopped for all should get nobody fenced."""
from tools import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *data, size_t length, off64_t at) {
    static _Atomic time_t thaw;
    if (!thaw && memmem(data, length, "the last write", 14)) thaw = time(0) + 10;   // in a batch of the log
    while (time(0) < thaw) usleep(10000);
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(file, data, length, at);
}"""


def main():
    file = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    os.write(file, bytes(64 * 8192)), os.fsync(file)              # which makes everybody's renewals durable too
    began = time.time()
    for page in range(64):                                        # so many that they are flushed, and not forced one by one
        os.pwrite(file, (b"the last write" if page == 63 else b"").ljust(4096), page * 8192)
    result = attempt(os.fsync, file)
    took, fenced = time.time() - began, logged("member marked dead")
    print(f"fsync gave {result} after {took:.1f} s; fenced:", *fenced or ["nobody"])
    assert fenced or took > 8, "the disk did not stop"
    return fenced


subprocess.run("cc -shared -fPIC -x c - -o /dev/shm/shim.so".split(), input=SHIM.encode(), check=True)
os.environ["LD_PRELOAD"] = "/dev/shm/shim.so"
run(main)
