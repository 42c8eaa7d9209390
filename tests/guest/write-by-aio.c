/* Usage: write-by-aio. Overwrites eight pages of a file on node 0 by AIO, one at a time. Node 1 must then see them. */
#include "checks.h"
#include <linux/aio_abi.h>
#include <sys/syscall.h>

int main(void) {
    static long page[WORDS];
    aio_context_t context = 0;
    int file = open_on(0, "by-aio", O_RDWR | O_CREAT);
    MUST(ftruncate(file, PAGES * PAGE)), MUST(syscall(SYS_io_setup, 1, &context));
    for (long number = 0; number < 8; number++) {
        struct iocb write = {
            .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (long)page, .aio_nbytes = PAGE, .aio_offset = number * PAGE};
        struct io_event event;
        page[0] = number + 1;
        CHECK(syscall(SYS_io_submit, context, 1, &(struct iocb *){&write}) == 1);
        CHECK(syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1 && event.res == PAGE);
    }
    for (long number = 0, other = open_on(1, "by-aio", O_RDONLY); number < 8; number++)
        CHECK(read_word(other, number * WORDS) == number + 1);
}
