/* Preloaded into a node: each connection takes $CONNECT_US longer to make. A node times that, and so takes its peers
   for distant ones, although their packets are not delayed. */
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    usleep(atoi(getenv("CONNECT_US")));
    return syscall(SYS_connect, socket, address, length);
}
