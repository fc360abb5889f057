#include "server/frontend/memory_pool.h"

#include <algorithm>
#include <utility>

namespace hivegraph::server {

void OverdraftPermit::acquire_permit(Reactor& reactor, Callback<> on_acquired) {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(is_held_, true)) return reactor.post(std::move(on_acquired));
  waiters_.emplace_back(&reactor, std::move(on_acquired));
}

void OverdraftPermit::release_permit() {
  const std::scoped_lock lock(mutex_);
  is_held_ = !waiters_.empty();
  if (!is_held_) return;
  waiters_.front().first->post(std::move(waiters_.front().second));
  waiters_.pop_front();
}

bool OverdraftPermit::has_waiters() const {
  const std::scoped_lock lock(mutex_);
  return !waiters_.empty();
}

MemoryPool::Account::~Account() {
  cancel_wait();
  adjust_usage(used_bytes_, 0);
}

bool MemoryPool::Account::try_acquire(size_t size_bytes) {
  const size_t limit_bytes = used_bytes_ == 0 ? pool_.limit_bytes_ : pool_.limit_bytes_ / 4 * 3;
  if (!pool_.waiters_.empty() || pool_.borrower_ == this ||
      !pool_.can_grant(size_bytes, limit_bytes)) {
    return false;
  }
  adjust_usage(0, size_bytes);
  return true;
}

void MemoryPool::Account::wait_for_memory(size_t size_bytes, MonotonicTime deadline,
                                          Callback<bool> on_done) {
  is_waiting_ = true;
  auto finish_wait = [this, on_done = std::move(on_done)](bool is_granted) mutable {
    is_waiting_ = false;
    on_done(is_granted);
  };
  pool_.add_waiter({this, size_bytes, std::move(finish_wait)}, deadline);
}

void MemoryPool::Account::cancel_wait() {
  if (!std::exchange(is_waiting_, false)) return;
  pool_.waiters_.remove_if([this](const Waiter& waiter) { return waiter.account == this; });
}

bool MemoryPool::can_grant(size_t size_bytes, size_t limit_bytes) const {
  const size_t overdraft_bytes = borrower_ ? borrower_->get_used_bytes() - borrower_base_bytes_ : 0;
  const size_t headroom_bytes = std::min(size_bytes, limit_bytes_ / 8);
  return used_bytes_ - overdraft_bytes + size_bytes <=
         std::min(limit_bytes, limit_bytes_ - headroom_bytes);
}

void MemoryPool::add_waiter(Waiter waiter, MonotonicTime deadline) {
  const auto position = waiters_.insert(waiters_.end(), std::move(waiter));
  if (deadline != MonotonicTime::max()) {
    position->expiry_timer = reactor_.create_timer([this, position] {
      Waiter expired = std::move(*position);
      waiters_.erase(position);
      expired.on_done(false);
    });
    position->expiry_timer->schedule_at(deadline);
  }
  handle_release();
}

void MemoryPool::handle_release() {
  if (borrower_ &&
      (used_bytes_ <= limit_bytes_ || borrower_->get_used_bytes() <= borrower_base_bytes_)) {
    borrower_ = nullptr;
    is_permit_requested_ = false;
    permit_->release_permit();
  }
  is_contended_ = borrower_ != nullptr || !waiters_.empty();
  if (!waiters_.empty() && !std::exchange(is_grant_scheduled_, true)) {
    reactor_.post([this] { grant_waiters(); });
  }
}

// The permit guarantees the progress of the first waiter, so later ones that fit may overtake it.
void MemoryPool::grant_waiters() {
  is_grant_scheduled_ = false;
  std::list<Waiter> granted;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (waiter->account == borrower_ || can_grant(waiter->size_bytes, limit_bytes_)) {
      waiter->account->adjust_usage(0, waiter->size_bytes);
      granted.splice(granted.end(), waiters_, waiter);
    } else if (permit_ == nullptr) {
      break;
    }
  }
  if (!waiters_.empty() && permit_ && !std::exchange(is_permit_requested_, true)) {
    permit_->acquire_permit(reactor_, [this] { start_overdraft(); });
  }
  for (Waiter& waiter : granted) waiter.on_done(true);
}

void MemoryPool::start_overdraft() {
  if (waiters_.empty()) {
    is_permit_requested_ = false;
    return permit_->release_permit();
  }
  Waiter waiter = std::move(waiters_.front());
  waiters_.pop_front();
  borrower_ = waiter.account;
  borrower_base_bytes_ = waiter.account->get_used_bytes();
  waiter.account->adjust_usage(0, waiter.size_bytes);
  waiter.on_done(true);
}

}  // namespace hivegraph::server
