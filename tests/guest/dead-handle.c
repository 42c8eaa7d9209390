/* Usage: dead-handle FOLDER [COMMAND]. Changes are made in FOLDER, and its mount then dies: by COMMAND, or else by ext4's shutdown call.
   Prints how many of three `syncfs` calls fail, one after another through one handle, before the first gives 0. */
#include "checks.h"
#include <sys/ioctl.h>
#include <sys/stat.h>

enum { WITHOUT_FLUSHING_THE_LOG = 2 };

int main(int count, char **words) {
    int top = MUST(open(words[1], O_RDONLY)), failures = 0;
    MUST(mkdirat(top, "scene", 0777));
    MUST(write(MUST(openat(top, "frame", O_WRONLY | O_CREAT | O_CLOEXEC, 0666)), "frame", 5));
    if (count == 3) CHECK(system(words[2]) == 0);
    else MUST(ioctl(top, _IOR('X', 125, int), &(int){WITHOUT_FLUSHING_THE_LOG}));
    CHECK(mkdirat(top, "later", 0777) == -1);
    while (failures < 3 && syncfs(top) == -1) failures++;
    printf("%d\n", failures);
}
