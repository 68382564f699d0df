// Preloaded, this shifts a process's date by CLOCK_SHIFT_S seconds, as on a machine whose clock is wrong.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  const char* shift = clock == CLOCK_REALTIME ? getenv("CLOCK_SHIFT_S") : NULL;
  if (result == 0 && shift != NULL) now->tv_sec += atol(shift);
  return result;
}
