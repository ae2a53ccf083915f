/* Preloaded into a node. Each read at an offset hangs for as long as the file $READS_HANG_WHILE exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *into, size_t bytes, off64_t offset) {
    while (access(getenv("READS_HANG_WHILE"), F_OK) == 0)
        usleep(10000);
    return syscall(SYS_pread64, file, into, bytes, offset);
}
