#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <future>
#include <optional>

namespace hivegraph::bulk {

// Runs tasks on several threads, and returns their results in order. The destructor discards the
// tasks that have not started. Not thread-safe.
template <typename Result>
class TaskPipeline {
 public:
  explicit TaskPipeline(size_t thread_count) : thread_count_(thread_count) {}

  bool empty() const { return results_.empty(); }
  // Whether a further task would only wait.
  bool is_full() const { return results_.size() > thread_count_; }

  void add_task(auto function) {
    if (!threads_) threads_.emplace(thread_count_);
    std::packaged_task<Result()> task(std::move(function));
    results_.push_back(task.get_future());
    boost::asio::post(*threads_, [task = std::move(task)]() mutable { task(); });
  }

  // Waits for the oldest task, and rethrows its exception.
  Result take_result() {
    std::future<Result> result = std::move(results_.front());
    results_.pop_front();
    return result.get();
  }

 private:
  size_t thread_count_;
  std::deque<std::future<Result>> results_;
  std::optional<boost::asio::thread_pool> threads_;  // A small input needs none.
};

}  // namespace hivegraph::bulk
