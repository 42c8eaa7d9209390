/* Mounts `apart` in a process namespace of its own, and looks at its names from outside that. */
#include "checks.h"
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>

static int channel[2];
static struct stat status;
static char word;

static void stay_inside(void) {
    char path[100] = "", link[100];
    MUST(unshare(CLONE_NEWNS));
    MUST(mount("proc", "/proc", "proc", 0, NULL));
    IN_A_CHILD(MUST(execlp("glockworks", "glockworks", "mount", "apart", "--config", "farm", "--name", "apart", NULL)));
    while (stat("apart/frame", &status)) {
        CHECK(waitpid(2, NULL, WNOHANG) == 0);
        usleep(100000);
    }
    snprintf(link, sizeof link, "/proc/self/fd/%ld", MUST(open("apart/frame", O_RDONLY)));
    MUST(dup2(open("apart", O_PATH), 100));
    MUST(mount("own", "apart/settings", NULL, MS_BIND, NULL));
    MUST(chdir("apart/shot"));
    do {
        MUST(stat("/tmp/apart", &status));
        MUST(write(channel[1], ".", 1));
    } while (MUST(read(channel[1], &word, 1)) && word == '?');
    MUST(readlink(link, path, sizeof path - 1));
    CHECK(!strcmp(path, "/tmp/apart/frame"));
    CHECK(getcwd(path, sizeof path) && !strcmp(path, "/tmp/apart/shot"));
    CHECK(!stat("/tmp/apart/settings", &status) && status.st_size == 4);
}

/* While the insider keeps the root's attributes cached, we get as far as checking a name that has run out. */
static int refusal(int root, const char *name) {
    MUST(write(channel[0], "?", 1));
    CHECK(read(channel[0], &word, 1) == 1);
    usleep(50000);
    CHECK(fstatat(root, name, &status, 0));
    int first = errno;
    CHECK(fstatat(root, name, &status, 0) && errno == EACCES);
    return first;
}

int main(void) {
    char path[100];
    MUST(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, channel));
    MUST(unshare(CLONE_NEWPID));
    int insider = MUST(fork());
    if (!insider) return stay_inside(), 0;
    close(channel[1]);
    CHECK(read(channel[0], &word, 1) == 1);
    snprintf(path, sizeof path, "/proc/%d/fd/100", insider);
    int root = MUST(open(path, O_PATH));
    usleep(2500000);
    MUST(setuid(54321));
    for (const char **name = (const char *[]){"frame", "settings", "shot", NULL}; *name; name++) {
        int spared = 0;
        for (int try = 0; try < 10; try++) spared += refusal(root, *name) == ENOMEM;
        CHECK(spared);
    }
    for (int try = 0; try < 10; try++) CHECK(refusal(root, "missing") == EACCES);
    close(root);
    MUST(write(channel[0], ".", 1));
    await_children();
}
