// A preloaded library that gives one process the direct reads of a slow disk. The file named by
// SLOW_READS_CONTROL holds a DiskModel, which node_faults.py changes while the process runs.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <condition_variable>
#include <cstdarg>
#include <cstdlib>
#include <mutex>
#include <queue>
#include <span>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

struct DiskModel {
  int64_t process_id;   // Other processes read at full speed.
  int64_t latency_ns;   // Added to each read.
  int64_t interval_ns;  // The reciprocal of the maximum read rate.
};

template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

const volatile DiskModel& get_model() {
  static const void* const mapping = mmap(nullptr, sizeof(DiskModel), PROT_READ, MAP_SHARED,
                                          open(getenv("SLOW_READS_CONTROL"), O_RDONLY), 0);
  if (mapping == MAP_FAILED) abort();
  return *static_cast<const volatile DiskModel*>(mapping);
}

bool is_slow_process() { return get_model().process_id != 0 && get_model().process_id == getpid(); }

// Serves reads in the order of their arrival. Thread-safe.
class SlowDisk {
 public:
  // Never destroyed, because its thread runs until the process exits.
  static SlowDisk& get_instance() {
    static auto* const disk = new SlowDisk;
    return *disk;
  }

  // Returns when a read that arrives now may start.
  Clock::time_point schedule_read() {
    const std::scoped_lock lock(mutex_);
    const std::chrono::nanoseconds interval(get_model().interval_ns);
    busy_until_ = std::max(busy_until_, Clock::now()) + interval;
    return busy_until_ + std::chrono::nanoseconds(get_model().latency_ns);
  }

  void defer_submission(aio_context_t context, iocb control_block) {
    control_block.aio_rw_flags = 0;  // The caller can no longer receive a refusal to block.
    const Clock::time_point start_time = schedule_read();
    const std::scoped_lock lock(mutex_);
    submissions_.push({start_time, context, control_block});
    has_submission_.notify_one();
  }

 private:
  struct Submission {
    Clock::time_point start_time;
    aio_context_t context;
    iocb control_block;
  };

  SlowDisk() { std::thread(&SlowDisk::run_submissions, this).detach(); }

  Submission pop_submission() {
    std::unique_lock lock(mutex_);
    has_submission_.wait(lock, [this] { return !submissions_.empty(); });
    const Submission submission = submissions_.front();
    submissions_.pop();
    return submission;
  }

  void run_submissions() {
    auto* const original = find_original<decltype(syscall)>("syscall");
    while (true) {
      Submission submission = pop_submission();
      std::this_thread::sleep_until(submission.start_time);
      iocb* address = &submission.control_block;
      original(SYS_io_submit, submission.context, 1L, &address);
    }
  }

  std::mutex mutex_;
  std::condition_variable has_submission_;
  std::queue<Submission> submissions_;
  Clock::time_point busy_until_;
};

}  // namespace

extern "C" long syscall(long number, ...) noexcept {
  // Not a local static's initializer: its guard can itself call syscall().
  static decltype(syscall)* original = nullptr;
  if (original == nullptr) original = find_original<decltype(syscall)>("syscall");
  std::array<long, 6> arguments;
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  if (number != SYS_io_submit || !is_slow_process()) {
    return std::apply([&](auto... values) { return original(number, values...); }, arguments);
  }
  for (const iocb* block : std::span(reinterpret_cast<iocb**>(arguments[2]), arguments[1])) {
    SlowDisk::get_instance().defer_submission(arguments[0], *block);
  }
  return arguments[1];
}

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  static auto* const original = find_original<decltype(pread)>("pread");
  if (is_slow_process() && (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0) {
    std::this_thread::sleep_until(SlowDisk::get_instance().schedule_read());
  }
  return original(descriptor, buffer, size_bytes, offset);
}
