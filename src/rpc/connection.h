#pragma once

#include <atomic>
#include <memory>

#include "rpc/frame.h"
#include "runtime/network.h"

namespace hivegraph::rpc {

// A buffer exceeds this only while it holds a large frame or a backlog.
inline constexpr size_t max_retained_capacity_bytes = 512 * kibibyte;

// A number that one thread writes, without a locked instruction, and any thread reads.
class SharedCounter {
 public:
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }
  void set_value(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add_value(uint64_t increment) { set_value(get_value() + increment); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct alignas(64) ConnectionCounters {
  SharedCounter sent_size_bytes;
  SharedCounter received_size_bytes;
  SharedCounter remote_log_position;
  SharedCounter one_way_batch_count;  // Of the sent batches, those with more than calls.
};

// Exchanges frames over a stream whose handshake has completed.
class Connection {
 public:
  struct Handlers {
    absl::AnyInvocable<absl::Status(const Frame&)> on_frame;  // An error fails the connection.
    Callback<> on_writable;
    Callback<absl::Status> on_failed;  // The only handler that may destroy the connection.
  };

  Connection(std::unique_ptr<Stream> stream, std::shared_ptr<ConnectionCounters> counters,
             Handlers handlers);

  // Takes the content of `frames` and returns true, unless it is empty or a write is in progress.
  bool write_frames(ByteBuffer& frames);

  void record_one_way_batch() { counters_->one_way_batch_count.add_value(1); }

  // Makes a system call at most once per second.
  Duration get_round_trip_time(MonotonicTime now);

 private:
  void start_read();
  absl::Status consume_input(size_t received_size_bytes);

  Duration round_trip_time_{};
  MonotonicTime round_trip_expiry_ = MonotonicTime::min();
  ByteBuffer input_;
  ByteBuffer output_;
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<ConnectionCounters> counters_;
  Handlers handlers_;
};

}  // namespace hivegraph::rpc
