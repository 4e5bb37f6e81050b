// For images_test.go: threads that do all the time what an image may catch half done. It prints "ok" if none sees anything amiss.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

static atomic_int over, handled;
static int ends[2][2];
enum { size = 300000 };

static long now(clockid_t clock) {
  struct timespec t;
  assert(!clock_gettime(clock, &t));
  return t.tv_sec * 1000000000 + t.tv_nsec;
}

static void *clocks(void *) {
  long last[8] = {0};
  for (unsigned long counter = 0, next; !over; counter = next, usleep(50)) {
    for (int i = 0; i < 800; i++) {
      long t = i % 8 == 2 || i % 8 == 3 ? (i < 8 ? now(i) : last[i % 8]) : now(i % 8);
      assert(t >= last[i % 8]);
      last[i % 8] = t;
    }
    assert((next = __rdtsc()) >= counter);
  }
  return 0;
}

// A wait that began afresh at each image would never end.
static void *sleeps(void *) {
  pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t never = PTHREAD_COND_INITIALIZER;
  int poller = epoll_create1(0);
  pthread_mutex_lock(&lock);
  for (int i = 0; !over || i < 6; i++) {
    long end = now(CLOCK_MONOTONIC) + 150000000;
    struct timespec until = {end / 1000000000, end % 1000000000}, pause = {0, 150000000};
    struct epoll_event event;
    switch (i % 6) {
    case 0: assert(!nanosleep(&pause, 0)); break;
    case 1: assert(!clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, 0)); break;
    case 2: assert(pthread_cond_clockwait(&never, &lock, CLOCK_MONOTONIC, &until) == ETIMEDOUT); break;
    case 3: assert(!poll(0, 0, 150)); break;
    case 4: assert(!epoll_wait(poller, &event, 1, 150)); break;
    case 5: assert(!ppoll(0, 0, &pause, 0));
    }
    assert(now(CLOCK_MONOTONIC) >= end);
  }
  return 0;
}

static void *writes(void *fds) {
  int *bytes = malloc(size), n = 0;
  while (!over) {
    for (int i = 0; i < size / 4; i++) bytes[i] = n++;
    struct iovec parts[] = {{bytes, 1000}, {(char *)bytes + 1000, size - 1000}};
    assert((n / (size / 4) % 2 ? write(((int *)fds)[1], bytes, size) : writev(((int *)fds)[1], parts, 2)) == size);
  }
  close(((int *)fds)[1]);
  return 0;
}

static void *reads(void *fds) {
  FILE *from = fdopen(((int *)fds)[0], "r");
  for (int got, n = 0; fread(&got, 4, 1, from); n++) {
    assert(got == n);
    if (n % 4000 == 0) usleep(1000);
  }
  return 0;
}

static void *fills(void *) {
  char *bytes = malloc(10 * size);
  for (int zero = open("/dev/zero", O_RDONLY), random = open("/dev/urandom", O_RDONLY); !over; usleep(2000))
    assert(pread(zero, bytes, 10 * size, 0) == 10 * size && readv(random, &(struct iovec){bytes, size}, 1) == size);
  return 0;
}

static void *brief(void *code) { return code; }

static void *forks(void *) {
  for (int i = 0, status; !over; i++, usleep(2000)) {
    pid_t child = i % 2 ? fork() : 1;
    if (!child) _exit(i % 200);
    if (i % 2 == 0) assert(!posix_spawn(&child, "/bin/true", 0, 0, (char *[]){"true", 0}, environ));
    pthread_t thread;
    assert(!pthread_create(&thread, 0, brief, 0) && !pthread_join(thread, 0));
    assert(waitpid(child, &status, 0) == child && status == (i % 2 ? i % 200 << 8 : 0));
  }
  return 0;
}

static void count(int) { handled++; }

int main(int, char **args) {
  sigset_t own, none;
  sigemptyset(&none), sigemptyset(&own), sigaddset(&own, SIGALRM), sigaddset(&own, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &own, 0);
  signal(SIGALRM, count), signal(SIGRTMIN, count);
  assert(!pipe(ends[0]) && !socketpair(AF_UNIX, SOCK_STREAM, 0, ends[1]));
  void *(*work[])(void *) = {writes, writes, reads, reads, clocks, sleeps, forks, fills};
  pthread_t threads[8];
  for (int i = 0; i < 8; i++) pthread_create(&threads[i], 0, work[i], ends[i % 2]);
  timer_t timer;
  assert(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN}, &timer));
  for (int i = 0; i < atoi(args[1]); i++) { // each signal comes once, and not early
    long end = now(CLOCK_MONOTONIC) + 5000000;
    if (i % 2) ualarm(5000, 0);
    else timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = {end / 1000000000, end % 1000000000}}, 0);
    assert(sigsuspend(&none) && handled == i + 1 && now(CLOCK_MONOTONIC) >= end);
  }
  over = 1;
  for (int i = 0; i < 8; i++) pthread_join(threads[i], 0);
  puts("ok");
}
