/* Usage: take-lease FILE. Prints what asking for a write lease gives. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

int main(int count, char **words) {
    int file = count == 2 ? open(words[1], O_RDONLY) : -1;
    if (file < 0) {
        perror("open");
        return 1;
    }
    puts(fcntl(file, F_SETLEASE, F_WRLCK) == 0 ? "granted" : strerrorname_np(errno));
    return 0;
}
