// Byte-counting semaphores for the memory of client connections. See journal/flow-control.md.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <mutex>

#include "runtime/reactor.h"

namespace hivegraph::server {

// The right to exceed a MemoryPool by one request, which the reactors of a node share in FIFO
// order. It serves requests that are larger than a pool, and precludes deadlock among accounts that
// hold memory while they wait for more. Thread-safe.
class OverdraftPermit {
 public:
  // Posts `on_acquired` to `reactor`.
  void acquire_permit(Reactor& reactor, Callback<> on_acquired);
  void release_permit();
  bool has_waiters() const;

 private:
  mutable std::mutex mutex_;
  bool is_held_ = false;
  std::deque<std::pair<Reactor*, Callback<>>> waiters_;
};

// A limited amount of one reactor's memory. Each grant leaves as much free as it takes, up to an
// eighth of the limit, so large requests cannot exclude small ones. Not thread-safe. It must live
// until the runtime has stopped.
class MemoryPool {
 public:
  // The usage of one connection.
  class Account {
   public:
    explicit Account(MemoryPool& pool) : pool_(pool) {}
    Account(const Account&) = delete;
    ~Account();

    const MemoryPool& get_pool() const { return pool_; }
    size_t get_used_bytes() const { return used_bytes_; }
    bool is_waiting() const { return is_waiting_; }

    // Replaces a part of the usage, regardless of the limit.
    void adjust_usage(size_t previous_bytes, size_t new_bytes) {
      used_bytes_ += new_bytes - previous_bytes;
      pool_.used_bytes_ += new_bytes - previous_bytes;
      if (pool_.is_contended_ && new_bytes < previous_bytes) [[unlikely]]
        pool_.handle_release();
    }
    // Fails while any account waits. The last quarter of the pool is for accounts without usage.
    bool try_acquire(size_t size_bytes);
    // `on_done` receives true once the bytes have been added to the usage, or false at `deadline`.
    // It never runs inside a call of this class. Requires that the account is not waiting.
    void wait_for_memory(size_t size_bytes, MonotonicTime deadline, Callback<bool> on_done);
    void cancel_wait();

   private:
    MemoryPool& pool_;
    uint32_t used_bytes_ = 0;
    bool is_waiting_ = false;
  };

  // With a `permit`, an account may wait only for memory that it can release without further grants
  // to other accounts.
  MemoryPool(Reactor& reactor, size_t limit_bytes, OverdraftPermit* permit = nullptr)
      : limit_bytes_(limit_bytes), reactor_(reactor), permit_(permit) {}

  size_t get_limit_bytes() const { return limit_bytes_; }
  size_t get_used_bytes() const { return used_bytes_; }
  // Whether an account waits for memory that this pool's accounts hold.
  bool has_waiters() const {
    return is_contended_ && (!waiters_.empty() || (borrower_ && permit_->has_waiters()));
  }

 private:
  struct Waiter {
    Account* account;
    size_t size_bytes;
    Callback<bool> on_done;
    std::unique_ptr<Timer> expiry_timer;
  };

  bool can_grant(size_t size_bytes, size_t limit_bytes) const;
  void add_waiter(Waiter waiter, MonotonicTime deadline);
  void handle_release();
  void grant_waiters();
  void start_overdraft();

  size_t used_bytes_ = 0;
  const size_t limit_bytes_;
  bool is_contended_ = false;  // True while there is a waiter or a borrower.
  bool is_grant_scheduled_ = false;
  bool is_permit_requested_ = false;  // Until it is released.
  Reactor& reactor_;
  OverdraftPermit* const permit_;
  std::list<Waiter> waiters_;
  const Account* borrower_ = nullptr;  // The holder of the permit.
  size_t borrower_base_bytes_ = 0;     // Its usage before the overdraft.
};

}  // namespace hivegraph::server
