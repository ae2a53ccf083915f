/* Preloaded into a node: each connection takes $CONNECT_US longer to make, and the kernel's figure for its round trip
   is as much longer. So the node takes its peers for distant ones, although their packets are not delayed. */
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    usleep(atoi(getenv("CONNECT_US")));
    return syscall(SYS_connect, socket, address, length);
}

int getsockopt(int socket, int level, int name, void *value, socklen_t *length) {
    int result = syscall(SYS_getsockopt, socket, level, name, value, length);
    if (result == 0 && level == IPPROTO_TCP && name == TCP_INFO)
        ((struct tcp_info *)value)->tcpi_rtt += atoi(getenv("CONNECT_US"));
    return result;
}
