#include "cluster/recovery/row_exchange.h"

#include "cluster/message_types.h"
#include "storage/key_ranges.h"

namespace hivegraph::cluster {
namespace {

using RowRequest = RowExchange::RowRequest;
using SuppliedRows = RowExchange::SuppliedRows;

constexpr PeerMethod<RowRequest, SuppliedRows> supply_method{message_types::supply_damaged_rows,
                                                             60min};
constexpr size_t max_response_size_bytes = 2 * mebibyte;
constexpr Duration reproduction_lifetime = 10s;

struct ResponseWriter final : slices::RowSink {
  bool add_row(std::string_view key, std::string_view value) override {
    if (rows.size() >= max_response_size_bytes) {
      first_omitted_key = key;
      return false;
    }
    rows.append_string(key);
    rows.append_string(value);
    return true;
  }

  ByteBuffer rows;
  std::optional<std::string> first_omitted_key;
};

// Blocks.
absl::StatusOr<SuppliedRows> read_rows(const kv::ReproducedRows& source,
                                       const RowRequest& request) {
  const std::vector<slices::SliceImage>& images = source.slices[request.family];
  std::vector<KeyRange> ranges;
  ranges.reserve(images.size());
  for (const slices::SliceImage& image : images) ranges.push_back(image.range);
  ranges = storage::intersect_ranges(ranges, request.ranges);
  for (const KeyRange& lost : source.lost_ranges[request.family]) {
    storage::subtract_range(ranges, lost);
  }
  SuppliedRows response;
  ResponseWriter writer;
  for (const KeyRange& range : ranges) {
    ASSIGN_OR_RETURN(const slices::KeyRanges damaged_ranges,
                     slices::scan_intact_rows(*source.directory, images, range, writer));
    std::vector<KeyRange> read_ranges = {range};
    for (const KeyRange& damaged : damaged_ranges) storage::subtract_range(read_ranges, damaged);
    response.is_truncated = writer.first_omitted_key.has_value();
    if (writer.first_omitted_key) {
      storage::subtract_range(read_ranges, {*writer.first_omitted_key, range.end});
    }
    std::ranges::move(read_ranges, std::back_inserter(response.ranges));
    if (response.is_truncated) break;
  }
  response.rows = writer.rows.view();
  return response;
}

// Blocks.
absl::Status replace_rows(slices::SliceDirectory& directory, storage::RowFamily family,
                          const SuppliedRows& supplied, slices::ShardImage& image) {
  slices::ImageEditor editor(image);
  ByteReader input(supplied.rows);
  for (const KeyRange& range : supplied.ranges) {
    const auto add_rows = [&](slices::RowSink& sink) {
      while (!input.empty() && ByteReader(input).read_string() < range.end) {
        const std::string_view key = input.read_string();
        sink.add_row(key, input.read_string());
      }
      return absl::OkStatus();
    };
    ASSIGN_OR_RETURN(auto images, slices::write_slices(directory, family, range,
                                                       input.get_remaining().size(), add_rows));
    editor.replace_slices(family, std::move(images));
  }
  image = editor.create_image();
  return absl::OkStatus();
}

}  // namespace

RowExchange::RowExchange(NodeContext& context, PeerClient& peer_client, SourceReader& reader,
                         slices::SliceDirectory& directory, Executor& executor)
    : context_(context),
      peer_client_(peer_client),
      reader_(reader),
      directory_(directory),
      executor_(executor),
      reproduction_timer_(context.reactor.create_timer([this] { reproduction_.reset(); })) {
  peer_client.set_handler(supply_method, [this](NodeId, RowRequest request) {
    return supply_rows(std::move(request));
  });
}

StatusTask RowExchange::fetch_lost_rows(kv::RetiredStore& store,
                                        const std::vector<ReplaySource>& other_sources) {
  const std::vector<kv::ReplayOrigin> origins = reader_.create_extractor(store).list_origins();
  for (size_t index = 0; index < origins.size(); ++index) {
    for (const ReplaySource& source : other_sources) {
      for (const storage::RowFamily family : slices::row_families) {
        RowRequest request{source, origins[index], family};
        CO_RETURN_IF_ERROR(co_await fetch_from_source(std::move(request), store.replicas[index]));
      }
    }
  }
  co_return absl::OkStatus();
}

StatusTask RowExchange::fetch_from_source(RowRequest request, kv::RetiredReplica& replica) {
  slices::KeyRanges& lost_ranges = replica.lost_ranges[request.family];
  while (true) {
    request.ranges = storage::intersect_ranges(lost_ranges, {request.source.range});
    if (request.ranges.empty()) co_return absl::OkStatus();
    CO_ASSIGN_OR_RETURN(
        const SuppliedRows supplied,
        co_await peer_client_.call_peer(request.source.node, supply_method, request));
    CO_RETURN_IF_ERROR(co_await run_job(executor_, context_.reactor, [&] {
      return replace_rows(directory_, request.family, supplied, replica.rows);
    }));
    for (const KeyRange& range : supplied.ranges) storage::subtract_range(lost_ranges, range);
    if (!supplied.is_truncated) co_return absl::OkStatus();
  }
}

ResultTask<SuppliedRows> RowExchange::supply_rows(RowRequest request) {
  std::shared_ptr<const Reproduction> reproduction = reproduction_;
  const std::string request_key = encode(request.source) + encode(request.target);
  if (!reproduction || reproduction->request_key != request_key) {
    reproduction = reproduction_ = nullptr;
    const std::string& path = request.source.retired_store;
    kv::RetiredStore store;
    if (!path.empty()) {
      CO_ASSIGN_OR_RETURN(store, co_await reader_.open_retired_store(path));
    }
    store = co_await reader_.read_source(request.source, path.empty() ? nullptr : &store);
    const kv::ReplicaExtractor extractor = reader_.create_extractor(store);
    CO_ASSIGN_OR_RETURN(kv::ReproducedRows rows, co_await extractor.reproduce_rows(request.target));
    reproduction = reproduction_ =
        std::make_shared<const Reproduction>(request_key, std::move(store), std::move(rows));
  }
  absl::StatusOr<SuppliedRows> response = co_await run_job(
      executor_, context_.reactor, [&] { return read_rows(reproduction->rows, request); });
  reproduction_timer_->schedule_after(reproduction_lifetime);
  co_return response;
}

}  // namespace hivegraph::cluster
