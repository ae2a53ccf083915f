/* Preloaded into a node: while the file $HANG_WHILE exists, no sync returns if its path has that file's text in it.
   One that is held creates $HANG_SEEN. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_held(int file) {
    int order = open(getenv("HANG_WHILE"), O_RDONLY | O_CLOEXEC);
    if (order < 0) return 0;
    char text[64] = "", link[32], path[PATH_MAX] = "";
    read(order, text, sizeof text - 1);
    close(order);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    return strstr(path, text) != NULL;
}

static void hang(int file) {
    while (is_held(file)) {
        close(creat(getenv("HANG_SEEN"), 0644));
        usleep(20000);
    }
}

int fsync(int file) {
    hang(file);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    hang(file);
    return syscall(SYS_fdatasync, file);
}
