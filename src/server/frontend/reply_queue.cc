#include "server/frontend/reply_queue.h"

namespace hivegraph::server {
namespace {

// The completion of each write shows that the client is reading.
constexpr size_t max_write_size_bytes = 256 * kibibyte;
constexpr std::string_view refusal_reply = "-OVERLOADED too many requests\r\n";

}  // namespace

void ReplyQueue::append_refusal() {
  ++requests_.back()->get_reply().following_refusal_count;
  small_memory_.adjust_usage(0, refusal_reply.size());
}

ByteBuffer& ReplyQueue::start_reply(StoredReply& reply, bool can_be_large) {
  if (!can_be_large) return arena_.start_reply(reply.handle);
  reply.large_bytes = std::make_unique<ByteBuffer>(budget_.large_buffers.acquire_buffer());
  return *reply.large_bytes;
}

void ReplyQueue::finish_reply(StoredReply& reply) {
  small_memory_.adjust_usage(0, sizeof(Request));
  if (reply.large_bytes) {
    ByteBuffer& bytes = *reply.large_bytes;
    if (bytes.size() > max_small_size_bytes) {
      if (bytes.capacity() > 2 * bytes.size()) {
        ByteBuffer oversized = std::exchange(bytes, {});
        bytes.append(oversized.view());
        budget_.large_buffers.release_buffer(oversized);
      }
      return large_memory_.adjust_usage(0, bytes.size());
    }
    arena_.start_reply(reply.handle).append(bytes.view());
    budget_.large_buffers.release_buffer(bytes);
    reply.large_bytes.reset();
  }
  arena_.finish_reply(reply.handle);
  small_memory_.adjust_usage(0, reply.handle.size_bytes);
}

void ReplyQueue::collect_replies(RequestPool& pool) {
  size_t released_bytes = arena_.get_size_bytes();
  size_t count = 0;
  trace::ReplyBatch batch;
  const MonotonicTime now = requests_.front()->get_time();
  for (; count < requests_.size() && requests_[count]->is_complete(); ++count) {
    prefetch_replies(count);
    requests_[count]->record_reply(batch, now);
    StoredReply& reply = requests_[count]->get_reply();
    if (reply.large_bytes) {
      output_bytes_ += reply.large_bytes->size();
      output_.push_back({std::move(*reply.large_bytes), /*is_large=*/true});
    } else {
      append_output(arena_.get_reply(reply.handle));
      arena_.release_reply(reply.handle);
    }
    const size_t refusal_count = reply.following_refusal_count;
    for (size_t index = 0; index < refusal_count; ++index) append_output(refusal_reply);
    released_bytes += sizeof(Request) + (refusal_count * refusal_reply.size());
    pool.release_request(std::move(requests_[count]));
  }
  requests_.erase(requests_.begin(), requests_.begin() + count);
  small_memory_.adjust_usage(released_bytes, arena_.get_size_bytes());
}

// Loads a later request, and the start of the reply of one that was loaded earlier. For the first
// request, also loads those before them.
void ReplyQueue::prefetch_replies(size_t request_index) const {
  constexpr size_t distance = 4;
  const auto visit_requests = [&](size_t offset, auto visit) {
    const size_t end_index = std::min(request_index + offset + 1, requests_.size());
    for (size_t index = request_index == 0 ? 0 : request_index + offset; index < end_index;
         ++index) {
      visit(*requests_[index]);
    }
  };
  visit_requests(2 * distance, [](const Request& request) { request.prefetch_reply_fields(); });
  visit_requests(distance, [this](Request& request) {
    if (!request.is_complete() || request.get_reply().large_bytes) return;
    const std::string_view reply = arena_.get_reply(request.get_reply().handle);
    prefetch_bytes(reply.data(), std::min(reply.size() + cache_line_size_bytes - 1, kibibyte));
  });
}

void ReplyQueue::append_output(std::string_view bytes) {
  small_memory_.adjust_usage(0, bytes.size());
  output_bytes_ += bytes.size();
  if (output_.size() <= (is_writing() ? 1 : 0) || output_.back().is_large ||
      output_.back().bytes.size() + bytes.size() > max_write_size_bytes) {
    output_.push_back({budget_.small_buffers.acquire_buffer()});
  }
  output_.back().bytes.append(bytes);
}

std::string_view ReplyQueue::start_write() {
  const std::string_view bytes =
      output_.front().bytes.view().substr(write_offset_, max_write_size_bytes);
  write_size_bytes_ = bytes.size();
  return bytes;
}

void ReplyQueue::finish_write() {
  write_offset_ += std::exchange(write_size_bytes_, 0);
  if (write_offset_ == output_.front().bytes.size()) release_first_buffer();
}

void ReplyQueue::discard_output() {
  while (has_output()) release_first_buffer();
}

void ReplyQueue::release_first_buffer() {
  auto& [bytes, is_large] = output_.front();
  output_bytes_ -= bytes.size();
  (is_large ? large_memory_ : small_memory_).adjust_usage(bytes.size(), 0);
  (is_large ? budget_.large_buffers : budget_.small_buffers).release_buffer(bytes);
  output_.pop_front();
  write_offset_ = write_size_bytes_ = 0;
}

}  // namespace hivegraph::server
