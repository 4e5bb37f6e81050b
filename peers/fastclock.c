// Preloaded, this runs a program's clock faster: FASTCLOCK="RATE UNIX_TIME" has it gain from that time on, and shortens
// its waits to match. HTCondor's timers count whole seconds, and a scenario's second stands for four minutes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/select.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL

static long long rate = 1, from;
static int (*real_clock)(clockid_t, struct timespec *);

static void load(void) {
  const char *setting = getenv("FASTCLOCK");
  if (setting) sscanf(setting, "%lld %lld", &rate, &from);
  real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static struct timespec split(long long ns) { return (struct timespec){ns / SECOND, ns % SECOND}; }

static struct timespec shortened(long long ns) {
  if (!real_clock) load();
  return split(ns / rate);
}

int clock_gettime(clockid_t clock, struct timespec *t) {
  if (!real_clock) load();
  if (real_clock(clock, t)) return -1;
  long long ns = t->tv_sec * SECOND + t->tv_nsec;
  if (clock == CLOCK_REALTIME) *t = split(from * SECOND + (ns - from * SECOND) * rate);
  if (clock == CLOCK_MONOTONIC) *t = split(ns * rate);
  return 0;
}

int gettimeofday(struct timeval *restrict v, void *restrict zone) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  *v = (struct timeval){t.tv_sec, t.tv_nsec / 1000};
  return 0;
}

time_t time(time_t *out) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return out ? (*out = t.tv_sec) : t.tv_sec;
}

int select(int n, fd_set *restrict r, fd_set *restrict w, fd_set *restrict e, struct timeval *restrict v) {
  struct timespec t = shortened(v ? v->tv_sec * SECOND + v->tv_usec * 1000 : 0);
  return pselect(n, r, w, e, v ? &t : NULL, NULL);
}

int poll(struct pollfd *fds, nfds_t n, int ms) {
  struct timespec t = shortened(ms * 1000000LL);
  return ppoll(fds, n, ms < 0 ? NULL : &t, NULL);
}

unsigned sleep(unsigned seconds) {
  struct timespec t = shortened(seconds * SECOND);
  return nanosleep(&t, &t) ? t.tv_sec * rate : 0;
}
