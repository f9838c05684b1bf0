/* An LD_PRELOAD library that gives each process a device which serves one pread at a time.
 * $READ_LIMIT_FILE holds one struct Control, which ResourceLimits.java maps too. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000L
#define MIN_QUEUE_DEPTH 8

struct Control {
  _Atomic int64_t service_nanos;     /* 0 turns the limit off. */
  _Atomic int64_t queued_read_count; /* Reads that found MIN_QUEUE_DEPTH others waiting. */
};

static struct Control *control;
static _Atomic int64_t idle_time_nanos;

__attribute__((constructor)) static void map_control_file(void) {
  int descriptor = open(getenv("READ_LIMIT_FILE"), O_RDWR);
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (control == MAP_FAILED) abort();
  close(descriptor);
}

static void wait_for_device(int64_t service_nanos) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  int64_t now_nanos = time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
  int64_t previous_nanos = idle_time_nanos, end_nanos;
  do {
    end_nanos = (previous_nanos > now_nanos ? previous_nanos : now_nanos) + service_nanos;
  } while (!atomic_compare_exchange_weak(&idle_time_nanos, &previous_nanos, end_nanos));
  if (previous_nanos - now_nanos >= MIN_QUEUE_DEPTH * service_nanos) control->queued_read_count++;
  time = (struct timespec){end_nanos / NANOS_PER_SECOND, end_nanos % NANOS_PER_SECOND};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  int64_t service_nanos = control ? control->service_nanos : 0;
  if (service_nanos) wait_for_device(service_nanos);
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  return pread(descriptor, buffer, length, offset);
}
