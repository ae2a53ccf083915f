/* Preloaded into a node: with $WRITES_ARE_CACHED set, direct writes are refused, as some file systems refuse them.
   A loop device keeps every direct write, synced or not, so a power cut can lose only a cached one. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (!(flags & O_DIRECT) || !getenv("WRITES_ARE_CACHED")) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    errno = EINVAL;
    return -1;
}
