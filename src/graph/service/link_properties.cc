#include "graph/service/link_properties.h"

#include <algorithm>
#include <memory>

#include "graph/read_messages.h"
#include "graph/write_messages.h"
#include "kv/reply_credit.h"

namespace hivegraph::graph {
namespace {

// Bounds what the shards load in vain while no size is known.
constexpr size_t first_round_link_count = 128;
// Bounds the duration of a request, and the loads that it waits for.
constexpr size_t max_request_link_count = 256;
// The lookups of a larger page yield to other requests.
constexpr size_t max_interactive_link_count = 256;

// Each round divides the unused budget among as many links as the mean size so far admits, and
// sends all of its requests at once. A shard reports only the size of a value that exceeds its
// request's share, and the next round reserves exactly that size.
class LinkPropertiesReader : public std::enable_shared_from_this<LinkPropertiesReader> {
 public:
  LinkPropertiesReader(kv::Router& router, LinkPropertiesRead read,
                       Callback<absl::StatusOr<LinkPropertiesResult>> on_done)
      : router_(router),
        read_(std::move(read)),
        on_done_(std::move(on_done)),
        values_(read_.links.size()) {}

  void start_round() {
    LinkPropertiesResult result;
    size_t size_bytes = 0;
    for (size_t& index = result.read_link_count;
         index < values_.size() && size_bytes < read_.target_bytes; ++index) {
      size_bytes += values_[index].size_bytes;
      if (size_bytes > read_.budget_bytes) return on_done_(kv::create_credit_error());
      if (!values_[index].is_read()) return send_requests();
    }
    result.elements.reserve(result.read_link_count);
    for (size_t index = 0; index < result.read_link_count; ++index) {
      if (values_[index].state != State::Present) continue;
      result.elements.push_back({read_.links[index], std::move(values_[index].properties)});
    }
    on_done_(std::move(result));
  }

 private:
  enum class State : uint8_t { Unknown, Sized, Present, Absent };

  struct Value {
    State state = State::Unknown;
    uint32_t size_bytes = 0;
    std::string properties;

    bool is_read() const { return state == State::Present || state == State::Absent; }
  };

  // The links before `end_index` are those that the known sizes leave in the result and the budget.
  struct Window {
    size_t end_index = 0;
    size_t known_bytes = 0;
  };

  bool is_bulk() const { return values_.size() > max_interactive_link_count; }

  Window find_window() const {
    Window window;
    for (const Value& value : values_) {
      if (window.known_bytes >= read_.target_bytes ||
          window.known_bytes + value.size_bytes > read_.budget_bytes) {
        break;
      }
      window = {window.end_index + 1, window.known_bytes + value.size_bytes};
    }
    return window;
  }

  void release_values_from(size_t first_index) {
    for (Value& value : std::span(values_).subspan(first_index)) {
      if (value.state != State::Present) continue;
      value.state = State::Sized;
      std::string().swap(value.properties);
    }
  }

  void send_requests() {
    const Window window = find_window();
    release_values_from(window.end_index);
    const size_t free_bytes = read_.budget_bytes - window.known_bytes;
    size_t max_unknown_count =
        std::max(first_round_link_count, free_bytes * sample_count_ / (sampled_bytes_ + 1));
    if (is_bulk()) {
      const size_t remaining_count = std::ranges::count(values_, State::Unknown, &Value::state);
      max_unknown_count = std::min(max_unknown_count,
                                   std::max<size_t>(read_.pacer.start_slice(remaining_count), 1));
    }
    std::vector<size_t> indexes;
    size_t unknown_count = 0;
    for (size_t index = 0; index < window.end_index && unknown_count < max_unknown_count; ++index) {
      if (!values_[index].is_read()) indexes.push_back(index);
      if (values_[index].state == State::Unknown) ++unknown_count;
    }
    const size_t share_bytes = free_bytes / std::max<size_t>(unknown_count, 1);
    const auto get_key = [this](size_t index) { return get_index_key(index); };
    for (const auto& [shard, group] : group_by_shard(router_.get_routes(), indexes, get_key)) {
      for (std::span<const size_t> rest = group; !rest.empty();) {
        const size_t count = std::min(rest.size(), max_request_link_count);
        send_request(rest.first(count), share_bytes);
        rest = rest.subspan(count);
      }
    }
  }

  Key get_index_key(size_t index) const {
    return get_edge_key(get_list_edge(read_.list, read_.links[index].neighbor), /*time_ms=*/0,
                        SectionKind::Index);
  }

  void send_request(std::span<const size_t> indexes, size_t share_bytes) {
    uint64_t max_size_bytes = 0;
    for (const size_t index : indexes) {
      const Value& value = values_[index];
      max_size_bytes += value.state == State::Sized ? value.size_bytes : share_bytes;
    }
    ByteBuffer payload;
    payload.append_value(ReadRequest::for_list(ReadKind::GetEdges, read_.list));
    payload.append_value(max_size_bytes);
    for (const size_t index : indexes) payload.append_value(read_.links[index].neighbor);
    ++pending_request_count_;
    router_.send_request(
        get_index_key(indexes.front()).view(), payload.view(),
        {kv::RequestKind::Read, is_bulk() ? kv::Priority::Bulk : kv::Priority::Interactive,
         read_.deadline},
        [self = shared_from_this(), requested = std::vector(indexes.begin(), indexes.end())](
            const absl::StatusOr<std::string_view>& reply) {
          if (reply.ok()) self->store_values(requested, ByteReader(ReadReply(*reply).body));
          self->finish_request(reply.status());
        });
  }

  void store_values(std::span<const size_t> indexes, ByteReader body) {
    for (const size_t index : indexes) {
      const auto presence = body.read_value<EdgePresence>();
      if (presence == EdgePresence::Undetermined) continue;
      Value& value = values_[index] = {State::Absent};
      if (presence == EdgePresence::Oversized) {
        value = {State::Sized, body.read_value<uint32_t>()};
      } else if (presence == EdgePresence::Present) {
        const bool has_time = body.read_value<uint64_t>() == read_.links[index].time_ms;
        const std::string_view bytes = body.read_string();
        if (has_time) {
          value = {State::Present, static_cast<uint32_t>(bytes.size()), std::string(bytes)};
        }
      }
      ++sample_count_;
      sampled_bytes_ += value.size_bytes;
    }
  }

  void finish_request(const absl::Status& status) {
    error_.Update(status);
    if (--pending_request_count_ > 0) return;
    if (!error_.ok()) return on_done_(error_);
    read_.pacer.finish_slice();
    start_round();
  }

  kv::Router& router_;
  LinkPropertiesRead read_;
  Callback<absl::StatusOr<LinkPropertiesResult>> on_done_;
  std::vector<Value> values_;  // One for each link.
  size_t sample_count_ = 0;
  size_t sampled_bytes_ = 0;
  size_t pending_request_count_ = 0;
  absl::Status error_;
};

}  // namespace

void read_link_properties(kv::Router& router, LinkPropertiesRead read,
                          Callback<absl::StatusOr<LinkPropertiesResult>> on_done) {
  std::make_shared<LinkPropertiesReader>(router, std::move(read), std::move(on_done))
      ->start_round();
}

}  // namespace hivegraph::graph
