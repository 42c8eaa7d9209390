# needs: kind=busy cores=4 seconds=15
"""Two programs each give one file a name and remove it again, while others look at the file. A stat is answered with the new link count just as
an unlink is, the kernel subtracts one more, and it refuses the other's link, since the file seems to have no name left.
Right: a file that has a name can be linked."""
from rig import *
SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static time_t end; static int file; static _Atomic long links, refused;
static void *name(void *path) {
    while (time(0) < end && !refused) link("file", path) ? perror("link"), refused++ : (links++, unlink(path));
    return 0;
}
static void *look(void *unused) {
    struct statx found;
    while (time(0) < end && !refused) statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_NLINK, &found);
    return 0;
}
int main(int count, char **words) {
    if (chdir(words[1]) || mkdir("a", 0755) || mkdir("b", 0755) || (file = open("file", O_CREAT, 0644)) < 0) return 2;
    pthread_t threads[6];
    end = time(0) + 6;
    for (int n = 0; n < 6; n++) pthread_create(&threads[n], 0, n < 2 ? name : look, n ? "a/name" : "b/name");
    for (int n = 0; n < 6; n++) pthread_join(threads[n], 0);
    printf("%ld of %ld links were refused\n", refused, refused + links);
    return refused > 0;
}
"""
def main():
    subprocess.run(["cc", "-w", "-pthread", "-xc", "-", "-o", f"{DIR}/program"], input=SOURCE, text=True, check=True)
    code = subprocess.run([f"{DIR}/program", M[0]]).returncode
    assert code in (0, 1)
    return code
run(main)
