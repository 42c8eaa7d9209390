# needs: kind=waits cores=4 seconds=90
"""Ceph 18.2.0 to 18.2.4 can give a pool's read score as the bare word `inf`, which is no JSON. Each join parses the list of all pools, and failed for good.
Only Ceph 16 is at hand, so a preloaded library adds that field to the monitors' answer. It needs ceph-mon, ceph-mgr and ceph-osd.
Right: the node mounts."""
from tools import *
del M[1:]
LIBRARY = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
static int (*ask)(void *, const char **, size_t, const char *, size_t, char **, size_t *, char **, size_t *);
static int ask_reef(void *client, const char **command, size_t count, const char *input, size_t bytes, char **text, size_t *length, char **more, size_t *more_length) {
    int code = ask(client, command, count, input, bytes, text, length, more, more_length);
    if (code == 0 && strstr(*command, "osd pool ls")) *length = asprintf(text, "[{\"read_balance\":{\"score_acting\":inf},%.*s", (int)*length - 2, *text + 2);
    return code;
}
void *dlsym(void *library, const char *name) {
    void *found = ((void *(*)(void *, const char *))dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34"))(library, name);
    return strcmp(name, "rados_mon_command") ? found : (ask = found, (void *)ask_reef);
}'''
def main():
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "/dev/shm/reef.so", "-x", "c", "-"], input=LIBRARY, text=True, check=True)
    stop("node-0")
    node = subprocess.Popen([BIN, "mount", "--config", DIR, "--name", "node-0", M[0]], env={**os.environ, "LD_PRELOAD": "/dev/shm/reef.so"}, stderr=open("/dev/shm/node.log", "w"))
    until(lambda: node.poll() is not None or os.path.ismount(M[0]), 60); print(last := open("/dev/shm/node.log").read().splitlines()[-1])
    assert node.poll() is None or "expected value" in last
    return node.poll() is not None
run(main, "--disk", "ceph", "--size", "1G")
