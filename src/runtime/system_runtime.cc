#include "runtime/system_runtime.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <optional>

#include "runtime/descriptor_budget.h"
#include "runtime/reactor_pinner.h"
#include "runtime/system_network.h"
#include "runtime/system_reactor.h"
#include "runtime/termination_signal.h"
#include "runtime/thread_pool.h"
#include "runtime/thread_scheduling.h"
#include "runtime/tls.h"

namespace hivegraph {
namespace {

class ThreadedRuntime final : public SystemRuntime {
 public:
  ThreadedRuntime(size_t reactor_count, std::unique_ptr<TlsContext> tls) : tls_(std::move(tls)) {
    for (size_t index = 0; index < reactor_count; ++index) {
      uint64_t seed = 0;
      generate_secure_random({reinterpret_cast<char*>(&seed), sizeof(seed)});
      auto& reactor = *reactors_.emplace_back(std::make_unique<SystemReactor>(index, seed));
      reactor.set_network(create_system_network(reactor, tls_.get()));
    }
  }

  ~ThreadedRuntime() override {
    request_stop(absl::OkStatus());
    release_pending_work();
  }

  size_t get_reactor_count() const override { return reactors_.size(); }
  Reactor& get_reactor(size_t index) override { return *reactors_[index]; }
  FileSystem& get_file_system() override { return get_system_file_system(); }

  Executor& create_executor(const std::string& name, size_t thread_count,
                            JobPriority priority) override {
    const std::lock_guard lock(mutex_);
    auto& pool =
        *pools_.emplace_back(std::make_unique<ThreadPool>(*this, name, thread_count, priority));
    if (stop_reason_) pool.request_stop();
    return pool;
  }

  void run_in_parallel(size_t job_count, absl::FunctionRef<void(size_t)> job) override {
    std::vector<std::jthread> threads;
    threads.reserve(job_count);
    for (size_t index = 0; index < job_count; ++index) threads.emplace_back(job, index);
  }

  ProcessUsage read_process_usage() const override {
    constexpr uint64_t block_size_bytes = 512;
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return {.cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID),
            .disk_bytes = (usage.ru_inblock + usage.ru_oublock) * block_size_bytes};
  }

  void generate_secure_random(std::span<char> output) override {
    const int return_code = RAND_bytes(reinterpret_cast<unsigned char*>(output.data()),
                                       static_cast<int>(output.size()));
    HIVEGRAPH_CHECK(return_code == 1, "RAND_bytes failed for {} bytes", output.size());
  }

  void request_stop(absl::Status reason) override {
    const std::lock_guard lock(mutex_);
    if (stop_reason_) return;
    stop_reason_ = std::move(reason);
    for (const auto& reactor : reactors_) reactor->request_stop();
    for (const auto& pool : pools_) pool->request_stop();
  }

  absl::Status run() override {
    ReactorPinner pinner(reactors_.size());
    std::vector<std::jthread> threads;
    threads.reserve(reactors_.size());
    for (const auto& reactor : reactors_) {
      threads.emplace_back([this, &reactor, &pinner] {
        set_up_reactor_thread(reactor->get_index(), reactors_.size());
        pinner.add_calling_thread(reactor->get_index());
        reactor->run_loop();
      });
    }
    threads.clear();
    release_pending_work();
    return *stop_reason_;
  }

  void set_termination_handler(Callback<> handler) override {
    termination_listener_.emplace(reactors_[0]->get_poller(), watch_termination_signals(),
                                  [this, handler = std::move(handler)]() mutable {
                                    if (handler)
                                      reactors_[0]->post(std::exchange(handler, nullptr));
                                  });
  }

  void set_reload_handler(Callback<> handler) override {
    const int descriptor = watch_reload_signals();
    reload_listener_.emplace(reactors_[0]->get_poller(), descriptor,
                             [descriptor, handler = std::move(handler)]() mutable {
                               if (eventfd_t count = 0; eventfd_read(descriptor, &count) == 0)
                                 handler();
                             });
  }

  absl::Status reload_tls_files() override { return tls_ ? tls_->load_files() : absl::OkStatus(); }

  WallTime get_certificate_expiry_time() const override {
    return tls_ ? tls_->get_expiry_time() : WallTime{};
  }

 private:
  // Calls `on_edge` on the poller's reactor whenever `descriptor` becomes readable.
  class EdgeListener {
   public:
    EdgeListener(Poller& poller, int descriptor, Callback<> on_edge)
        : watch_(poller, descriptor),
          event_(poller, [this, on_edge = std::move(on_edge)]() mutable {
            watch_.record_blocked(IoDirection::Read);
            watch_.wait_until_ready(IoDirection::Read, event_);
            on_edge();
          }) {
      watch_.wait_until_ready(IoDirection::Read, event_);
    }

   private:
    DescriptorWatch watch_;
    IoEvent event_;
  };

  void release_pending_work() {
    for (const auto& pool : pools_) pool->join_threads();
    // The destructor of a callback can post or submit another one.
    for (bool has_discarded = true; std::exchange(has_discarded, false);) {
      for (const auto& pool : pools_) has_discarded |= pool->discard_jobs();
      for (const auto& reactor : reactors_) has_discarded |= reactor->discard_callbacks();
    }
  }

  std::unique_ptr<TlsContext> tls_;
  std::vector<std::unique_ptr<SystemReactor>> reactors_;
  std::optional<EdgeListener> reload_listener_;
  std::optional<EdgeListener> termination_listener_;

  std::mutex mutex_;
  std::vector<std::unique_ptr<ThreadPool>> pools_;
  std::optional<absl::Status> stop_reason_;
};

void configure_process() {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  // Once there are threads, each growth of the descriptor table blocks its caller for 30 ms.
  constexpr size_t reserved_descriptor_count = 16'384;
  const size_t count = std::min(get_descriptor_budget().limit, reserved_descriptor_count);
  close(fcntl(STDERR_FILENO, F_DUPFD, count - 1));
}

}  // namespace

absl::StatusOr<std::unique_ptr<SystemRuntime>> create_system_runtime(
    const SystemRuntimeOptions& options) {
  if (options.reactor_count == 0) {
    return absl::InvalidArgumentError("reactor_count must be at least 1, got 0");
  }
  std::unique_ptr<TlsContext> tls;
  if (options.tls) {
    ASSIGN_OR_RETURN(tls, TlsContext::create(*options.tls));
  }
  configure_process();
  return std::make_unique<ThreadedRuntime>(options.reactor_count, std::move(tls));
}

}  // namespace hivegraph
