// The network's limit for one batched round of a search, with no work on the servers. measure-network builds and runs it.
//   fan_out serve PORT
//   fan_out send PORT SECONDS TICK_MICROS REQUEST_BYTES REPLY_BYTES HOST...
#define _GNU_SOURCE
#include <err.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { BUFFER_BYTES = 1 << 17, MAX_EVENT_COUNT = 256, START_DELAY_MILLIS = 500, REPLY_TIMEOUT_MILLIS = 2000 };

struct header {
  uint32_t frame_bytes, reply_bytes, tick;
};

struct connection {
  int socket, byte_count;
  bool is_server;
  char buffer[BUFFER_BYTES];
};

struct latencies {
  double *millis;
  int count;
};

static int epoll, host_count, *reply_counts_by_tick;
static double start_millis, tick_millis;
static struct latencies reply_latencies, round_latencies;

static double get_millis(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void add_connection(int socket, bool is_server) {
  struct connection *connection = calloc(1, sizeof *connection);
  connection->socket = socket;
  connection->is_server = is_server;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.ptr = connection}});
}

static void send_frame(int socket, struct header header) {
  static char frame[BUFFER_BYTES];
  memcpy(frame, &header, sizeof header);
  if (write(socket, frame, header.frame_bytes) < 0) warn("write");
}

static void record_reply(int tick) {
  double millis = get_millis() - (start_millis + tick * tick_millis);
  reply_latencies.millis[reply_latencies.count++] = millis;
  if (++reply_counts_by_tick[tick] == host_count) round_latencies.millis[round_latencies.count++] = millis;
}

static void read_frames(struct connection *connection) {
  int read_bytes = read(connection->socket, connection->buffer + connection->byte_count, BUFFER_BYTES - connection->byte_count);
  if (read_bytes <= 0) {
    close(connection->socket);
    free(connection);
    return;
  }
  connection->byte_count += read_bytes;
  int offset = 0;
  for (struct header header; connection->byte_count - offset >= (int)sizeof header; offset += header.frame_bytes) {
    memcpy(&header, connection->buffer + offset, sizeof header);
    if (connection->byte_count - offset < (int)header.frame_bytes) break;
    if (connection->is_server) send_frame(connection->socket, (struct header){header.reply_bytes, 0, header.tick});
    else record_reply(header.tick);
  }
  connection->byte_count -= offset;
  memmove(connection->buffer, connection->buffer + offset, connection->byte_count);
}

// The event of the listening socket has no connection.
static void poll_connections(int listener, int timeout_millis) {
  struct epoll_event events[MAX_EVENT_COUNT];
  int event_count = epoll_wait(epoll, events, MAX_EVENT_COUNT, timeout_millis);
  for (int index = 0; index < event_count; index++) {
    if (events[index].data.ptr) read_frames(events[index].data.ptr);
    else add_connection(accept(listener, NULL, NULL), true);
  }
}

static _Noreturn void serve_frames(int port) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1024)) err(1, "port %d", port);
  epoll_ctl(epoll, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.ptr = NULL}});
  while (true) poll_connections(listener, -1);
}

static int connect_host(const char *host, const char *port) {
  struct addrinfo *address;
  int status = getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, &address);
  if (status) errx(1, "%s: %s", host, gai_strerror(status));
  int host_socket = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(host_socket, address->ai_addr, address->ai_addrlen)) err(1, "%s", host);
  add_connection(host_socket, false);
  return host_socket;
}

static int compare_doubles(const void *left, const void *right) {
  return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void print_latencies(const char *name, struct latencies latencies) {
  qsort(latencies.millis, latencies.count, sizeof(double), compare_doubles);
  printf(" %s %.1f %.1f", name, latencies.millis[latencies.count / 2], latencies.millis[(int)(latencies.count * 0.99)]);
}

static uint32_t parse_frame_bytes(const char *text) {
  int byte_count = atoi(text);
  if (byte_count < (int)sizeof(struct header) || byte_count > BUFFER_BYTES) {
    errx(2, "a frame has %zu to %d bytes, got %s", sizeof(struct header), BUFFER_BYTES, text);
  }
  return byte_count;
}

int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN);
  epoll = epoll_create1(0);
  if (argc == 3 && !strcmp(argv[1], "serve")) serve_frames(atoi(argv[2]));
  if (argc < 8) errx(2, "usage: fan_out serve PORT | send PORT SECONDS TICK_MICROS REQUEST_BYTES REPLY_BYTES HOST...");

  host_count = argc - 7;
  tick_millis = atof(argv[4]) / 1e3;
  int tick_count = atof(argv[3]) * 1e3 / tick_millis, sockets[host_count];
  struct header header = {parse_frame_bytes(argv[5]), parse_frame_bytes(argv[6]), 0};
  reply_counts_by_tick = calloc(tick_count, sizeof(int));
  round_latencies.millis = calloc(tick_count, sizeof(double));
  reply_latencies.millis = calloc((size_t)tick_count * host_count, sizeof(double));
  for (int host = 0; host < host_count; host++) sockets[host] = connect_host(argv[7 + host], argv[2]);

  // A random phase keeps the senders' ticks apart, as those of coordinators are.
  srand48(get_millis() * 1e3);
  start_millis = get_millis() + START_DELAY_MILLIS + drand48() * tick_millis;
  for (; (int)header.tick < tick_count; header.tick++) {
    for (double remaining_millis; (remaining_millis = start_millis + header.tick * tick_millis - get_millis()) > 0;) {
      poll_connections(-1, remaining_millis + 0.5);
    }
    for (int host = 0; host < host_count; host++) send_frame(sockets[host], header);
  }
  double deadline_millis = get_millis() + REPLY_TIMEOUT_MILLIS;
  while (round_latencies.count < tick_count && get_millis() < deadline_millis) poll_connections(-1, 10);
  printf("%d/%d", round_latencies.count, tick_count);
  print_latencies("reply", reply_latencies);
  print_latencies("round", round_latencies);
  printf("\n");
}
