// A library for LD_PRELOAD with which a few CPUs run a large cluster at its full rate. It slows the
// clocks and timeouts of a process, and lets each thread's work take the time that it would take
// on a core of its own. benchmarks/run_emulation.py sets these variables:
//
//   HIVEGRAPH_EMULATED_CLOCK        The path of a ClockFile, which all processes share.
//   HIVEGRAPH_EMULATED_CPU_PERCENT  The emulated duration of work, relative to its CPU time.
//   HIVEGRAPH_EMULATED_SYNC_US      The duration of fdatasync().
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>

// Calls the definition of `name` that this library hides.
#define CALL_NEXT(name, ...)                                                                 \
  [&] {                                                                                      \
    static const auto function = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    return function(__VA_ARGS__);                                                            \
  }()

namespace {

constexpr int64_t ns_per_second = 1'000'000'000;
// A sleep costs CPU time too, so shorter work accumulates.
constexpr int64_t min_charged_work_ns = 20'000;

// The factor may only rise, so that a timeout in progress can end early but never late.
struct ClockFile {
  struct Period {
    // Real monotonic time, or INT64_MAX for an unused period. It is stored last, and in advance.
    std::atomic<int64_t> start_ns;
    std::atomic<int64_t> slowdown_factor;
  };

  int64_t wall_clock_offset_ns;
  std::array<Period, 8> periods;
};

int64_t read_setting(const char* name) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing calls setenv().
  return text != nullptr ? std::strtoll(text, nullptr, 10) : 0;
}

const ClockFile& get_clock_file() {
  static const void* const address = [] {
    const char* path = std::getenv("HIVEGRAPH_EMULATED_CLOCK");  // NOLINT(concurrency-mt-unsafe)
    const int descriptor = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void* mapping = mmap(nullptr, sizeof(ClockFile), PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) {
      std::perror("cannot map the file that HIVEGRAPH_EMULATED_CLOCK names");
      std::abort();
    }
    close(descriptor);
    return mapping;
  }();
  return *static_cast<const ClockFile*>(address);
}

int64_t convert_to_ns(const timespec& time) { return (time.tv_sec * ns_per_second) + time.tv_nsec; }
timespec convert_to_timespec(int64_t ns) { return {ns / ns_per_second, ns % ns_per_second}; }

int64_t read_real_clock(clockid_t clock) {
  timespec time{};
  CALL_NEXT(clock_gettime, clock, &time);
  return convert_to_ns(time);
}

struct EmulatedTime {
  int64_t monotonic_ns = 0;
  int64_t slowdown_factor = 1;
};

EmulatedTime read_emulated_time() {
  const int64_t real_ns = read_real_clock(CLOCK_MONOTONIC);
  EmulatedTime time;
  int64_t start_ns = 0;
  for (const ClockFile::Period& period : get_clock_file().periods) {
    if (period.start_ns > real_ns) break;
    time.monotonic_ns += (period.start_ns - start_ns) / time.slowdown_factor;
    time.slowdown_factor = period.slowdown_factor;
    start_ns = period.start_ns;
  }
  time.monotonic_ns += (real_ns - start_ns) / time.slowdown_factor;
  return time;
}

int64_t read_emulated_clock(clockid_t clock) {
  const bool is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  return read_emulated_time().monotonic_ns +
         (is_wall_clock ? get_clock_file().wall_clock_offset_ns : 0);
}

timespec scale_timeout(int64_t emulated_ns) {
  return convert_to_timespec(emulated_ns * read_emulated_time().slowdown_factor);
}

void sleep_until(int64_t emulated_ns) {
  for (int64_t remaining_ns = 0;
       (remaining_ns = emulated_ns - read_emulated_time().monotonic_ns) > 0;) {
    const timespec duration = scale_timeout(remaining_ns);
    CALL_NEXT(nanosleep, &duration, nullptr);
  }
}

// The emulated core of one thread. Real waits for a CPU overlap its emulated work.
class EmulatedCore {
 public:
  // Waits until the work since the last call would have ended. Precedes each call by which the
  // work becomes visible to another thread.
  void finish_work() {
    if (get_cpu_percent() == 0 || work_end_ns_ == 0) return;
    const int64_t cpu_time_ns = read_real_clock(CLOCK_THREAD_CPUTIME_ID);
    work_end_ns_ += (cpu_time_ns - cpu_time_ns_) * get_cpu_percent() / 100;
    cpu_time_ns_ = cpu_time_ns;
    if (work_end_ns_ < read_emulated_time().monotonic_ns + min_charged_work_ns) return;
    sleep_until(work_end_ns_);
    cpu_time_ns_ = read_real_clock(CLOCK_THREAD_CPUTIME_ID);
  }

  void start_work() {
    if (get_cpu_percent() == 0) return;
    if (work_end_ns_ == 0) cpu_time_ns_ = read_real_clock(CLOCK_THREAD_CPUTIME_ID);
    work_end_ns_ = std::max(work_end_ns_, read_emulated_time().monotonic_ns);
  }

 private:
  static int64_t get_cpu_percent() {
    static const int64_t percent = read_setting("HIVEGRAPH_EMULATED_CPU_PERCENT");
    return percent;
  }

  int64_t work_end_ns_ = 0;  // Zero on a thread that has never waited for events.
  int64_t cpu_time_ns_ = 0;  // The thread's CPU time that `work_end_ns_` covers.
};

thread_local EmulatedCore emulated_core;

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // Negative IDs are the CPU clocks of other threads.
  if (clock < 0 || clock == CLOCK_THREAD_CPUTIME_ID || clock == CLOCK_PROCESS_CPUTIME_ID) {
    return CALL_NEXT(clock_gettime, clock, time);
  }
  *time = convert_to_timespec(read_emulated_clock(clock));
  return 0;
}

int nanosleep(const timespec* duration, timespec* /*remaining*/) {
  sleep_until(read_emulated_time().monotonic_ns + convert_to_ns(*duration));
  return 0;
}

int timerfd_settime(int descriptor, int flags, const itimerspec* value,
                    itimerspec* old_value) noexcept {
  itimerspec scaled = *value;
  if ((flags & TFD_TIMER_ABSTIME) == 0)
    scaled.it_value = scale_timeout(convert_to_ns(value->it_value));
  return CALL_NEXT(timerfd_settime, descriptor, flags, &scaled, old_value);
}

int ppoll(pollfd* requests, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  const timespec scaled = scale_timeout(timeout != nullptr ? convert_to_ns(*timeout) : 0);
  return CALL_NEXT(ppoll, requests, count, timeout != nullptr ? &scaled : nullptr, mask);
}

int poll(pollfd* requests, nfds_t count, int timeout_ms) {
  const timespec timeout = convert_to_timespec(timeout_ms * (ns_per_second / 1000));
  return ppoll(requests, count, timeout_ms >= 0 ? &timeout : nullptr, nullptr);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  const int64_t timeout_ns = std::clamp<int64_t>(
      convert_to_ns(*deadline) - read_emulated_clock(clock), 0, 3600 * ns_per_second);
  const timespec real_deadline =
      convert_to_timespec(read_real_clock(clock) + convert_to_ns(scale_timeout(timeout_ns)));
  return CALL_NEXT(pthread_cond_clockwait, condition, mutex, clock, &real_deadline);
}

int getsockopt(int descriptor, int level, int name, void* value, socklen_t* size_bytes) noexcept {
  const int result = CALL_NEXT(getsockopt, descriptor, level, name, value, size_bytes);
  if (result == 0 && level == IPPROTO_TCP && name == TCP_INFO &&
      *size_bytes > offsetof(tcp_info, tcpi_min_rtt)) {
    uint32_t& time_us = static_cast<tcp_info*>(value)->tcpi_min_rtt;
    if (time_us != UINT32_MAX) time_us /= read_emulated_time().slowdown_factor;
  }
  return result;
}

int fdatasync(int descriptor) {
  static const int64_t duration_ns = 1000 * read_setting("HIVEGRAPH_EMULATED_SYNC_US");
  sleep_until(read_emulated_time().monotonic_ns + duration_ns);
  return CALL_NEXT(fdatasync, descriptor);
}

// A reactor passes no positive timeout, because it has a timer descriptor.
int epoll_wait(int descriptor, epoll_event* events, int max_count, int timeout_ms) {
  emulated_core.finish_work();
  const int result = CALL_NEXT(epoll_wait, descriptor, events, max_count, timeout_ms);
  const int error_number = errno;
  emulated_core.start_work();
  errno = error_number;
  return result;
}

// A thread wakes a reactor with this call.
int eventfd_write(int descriptor, eventfd_t value) {
  emulated_core.finish_work();
  return CALL_NEXT(eventfd_write, descriptor, value);
}

ssize_t send(int descriptor, const void* bytes, size_t size_bytes, int flags) {
  emulated_core.finish_work();
  return CALL_NEXT(send, descriptor, bytes, size_bytes, flags);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
