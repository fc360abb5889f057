#include "slices/rewrite.h"

#include "slices/chunk_repair.h"
#include "slices/shard_rows.h"
#include "slices/slice_scanner.h"

namespace hivegraph::slices {
namespace {

constexpr Duration deletion_rewrite_delay = 3min;
constexpr Duration max_uncredited_duration = 500ms;
constexpr uint64_t min_freed_large_bytes = 64 * kibibyte;

// Returns the size of up to `count` of `total_count` equal items.
uint64_t compute_share_bytes(uint64_t total_bytes, uint64_t count, uint64_t total_count) {
  return total_count == 0 ? 0 : total_bytes * std::min(count, total_count) / total_count;
}

uint64_t estimate_output_bytes(const SliceImage& image) {
  const uint64_t added_bytes = image.delta_bytes - image.deletion_bytes;
  return image.base_bytes - estimate_deleted_bytes(image) + added_bytes;
}

// Caches each output page that holds rows of a cached input page.
class CacheTransfer {
 public:
  explicit CacheTransfer(PageCache& cache) : cache_(cache) {}

  void begin_input_page(const Slice& slice, uint32_t page) {
    is_leader_ = !slice.is_retired() && slice.shard->get_role() == ShardRole::Leader && slice.open;
    input_usage_ = slice.open ? get_usage(*slice.open, page) : std::nullopt;
    if (input_usage_ && (!output_usage_ || input_usage_->hit_count > output_usage_->hit_count)) {
      output_usage_ = input_usage_;
    }
  }

  void add_output_page(const SliceBuilder::NewPage& page) {
    const std::optional<PageUsage> usage = std::exchange(output_usage_, input_usage_);
    // Free memory also takes the pages that a prefetch would read.
    if (!usage && !(is_leader_ && !page.is_tail && cache_.has_room_for(2 * page.bytes.size())))
      return;
    CachedPages& pages = *get_pages(page.slice_index);
    pages.grow_to(page.page + 1);
    pages.insert_page(page.page, page.bytes, page.is_tail, CachedPages::Origin::Prefetch);
    if (usage) pages.inherit_usage(page.page, *usage);
  }

  std::unique_ptr<CachedPages>& get_pages(size_t slice_index) {
    while (outputs_.size() <= slice_index) {
      outputs_.push_back(std::make_unique<CachedPages>(cache_, 0));
    }
    return outputs_[slice_index];
  }

 private:
  std::optional<PageUsage> get_usage(const OpenSlice& open, uint32_t page) const {
    if (open.index.is_folded(page)) return cache_.create_frequent_usage();
    if (open.pages->peek_page(page) == nullptr) return std::nullopt;
    const PageUsage usage = open.pages->get_usage(page);
    // One scan hits a tail page a few times, and then never again.
    if (open.table.is_tail(page) && usage.hit_count < PageUsage::max_hit_count) return std::nullopt;
    return usage;
  }

  PageCache& cache_;
  bool is_leader_ = false;
  std::optional<PageUsage> input_usage_;
  std::optional<PageUsage> output_usage_;  // The best of the inputs of the unfinished output page.
  std::vector<std::unique_ptr<CachedPages>> outputs_;
};

class Rewrite {
 public:
  Rewrite(StoreCore& core, SliceList inputs)
      : core_(core), inputs_(std::move(inputs)), cache_transfer_(core.cache) {}

  Task<absl::Status> run_rewrite();
  // Returns OK if `status` of run_rewrite() came from a chunk that it has now repaired.
  Task<absl::Status> handle_error(absl::Status status);

 private:
  // Once false, it stays false: the outputs then lack rows, although a merge can rejoin the inputs.
  bool is_current() {
    // A split between two inputs retires neither.
    is_abandoned_ |= std::ranges::any_of(inputs_, [&](const auto& slice) {
      return slice->is_retired() || slice->shard != inputs_[0]->shard || slice->shard->is_damaged();
    });
    return !is_abandoned_;
  }
  template <typename Job>
  auto run_io(Job job) {
    return run_job(core_.directory.get_background_executor(), core_.reactor, std::move(job));
  }
  Task<absl::Status> write_outputs();
  Task<absl::Status> copy_rows(SliceBuilder& builder, OverlappedJob& write_job);
  // `progress` is the finished share of the rewrite.
  void grant_write_credit(double progress);
  Task<absl::Status> open_outputs();
  void publish_outputs();

  StoreCore& core_;
  const SliceList inputs_;
  std::vector<SliceImage> images_;  // Of the inputs.
  CacheTransfer cache_transfer_;
  uint64_t expected_bytes_ = 0;  // Of the outputs.
  uint64_t input_base_bytes_ = 0;
  uint64_t input_delta_bytes_ = 0;
  uint64_t input_delta_count_ = 0;
  uint64_t credited_delta_bytes_ = 0;
  const MonotonicTime start_time_ = core_.reactor.get_time();
  SliceList outputs_;
  std::optional<size_t> unreadable_input_index_;
  bool is_abandoned_ = false;
};

Task<absl::Status> Rewrite::run_rewrite() {
  const auto tail = std::make_shared<ByteBuffer>();
  bool frees_space = false;
  for (const auto& slice : inputs_) {
    const SliceImage& image = images_.emplace_back(slice->capture_image());
    slice->add_tail(tail);
    frees_space |= would_shrink(image);
    expected_bytes_ += estimate_output_bytes(image);
    input_base_bytes_ += image.base_bytes;
    input_delta_bytes_ += image.delta_bytes;
    input_delta_count_ += image.put_count + image.deletion_count;
  }
  // A rewrite that frees space must also be possible when little is left.
  CO_ASSIGN_OR_RETURN(const auto reservation, co_await run_io([&] {
                        return core_.directory.reserve_space(expected_bytes_, frees_space);
                      }));
  CO_RETURN_IF_ERROR(co_await write_outputs());
  if (!is_current()) co_return absl::OkStatus();
  if (std::ranges::any_of(inputs_, [](auto& slice) { return slice->open || slice->is_opening; })) {
    CO_RETURN_IF_ERROR(co_await open_outputs());
  }
  co_await drain_tail(core_, *tail, [&](std::span<const Delta> deltas) {
    for (const Delta& delta : deltas)
      outputs_[find_slice(outputs_, delta.key)]->append_delta(delta);
  });
  if (is_current()) publish_outputs();
  co_return absl::OkStatus();
}

Task<absl::Status> Rewrite::handle_error(absl::Status status) {
  if (const std::optional<size_t> index = unreadable_input_index_) {
    co_return co_await repair_or_report_error(core_, status, images_[*index], *inputs_[*index]);
  }
  core_.report_error(status, /*slice=*/nullptr);
  co_return status;
}

Task<absl::Status> Rewrite::write_outputs() {
  const KeyRange range{images_.front().range.start, images_.back().range.end};
  const RowFamily family = inputs_.front()->family;
  // The outputs get about equal sizes, with a margin so that no small one is left over.
  SliceLimits limits = core_.limits.slice;
  const uint64_t output_count = expected_bytes_ / limits.max_base_bytes + 1;
  limits.max_base_bytes =
      (output_count == 1 ? limits.max_base_bytes : expected_bytes_ / output_count) / 8 * 9;
  SliceBuilder builder(core_.directory, family, range, limits,
                       [this](const auto& page) { cache_transfer_.add_output_page(page); });
  OverlappedJob write_job(core_.directory.get_background_executor(), core_.reactor);
  const absl::Status status = co_await copy_rows(builder, write_job);
  // A failed write outranks damage of the input, because it must stop the node.
  if (const absl::Status write_status = co_await write_job.wait_for_job(); !write_status.ok()) {
    unreadable_input_index_.reset();
    co_return write_status;
  }
  if (!status.ok() || !is_current()) co_return status;
  grant_write_credit(1);
  builder.finish_rows();
  CO_ASSIGN_OR_RETURN(std::vector<SliceImage> outputs,
                      co_await run_io([&] { return builder.finish(); }));
  for (SliceImage& image : outputs) {
    if (image.page_table.file)
      core_.metrics.written_base_bytes += image.page_table.file->size_bytes;
    outputs_.push_back(std::make_shared<Slice>(std::move(image), family));
  }
  co_return absl::OkStatus();
}

// Each wait for the disk also costs an iteration of a busy reactor, so the read of the next batch
// and the write of the previous one overlap the merge.
Task<absl::Status> Rewrite::copy_rows(SliceBuilder& builder, OverlappedJob& write_job) {
  SliceScanner scanner(core_, images_, {images_.front().range.start, images_.back().range.end},
                       WorkClass::Rewrite, [this](size_t slice_index, uint32_t page) {
                         cache_transfer_.begin_input_page(*inputs_[slice_index], page);
                       });
  double written_progress = 0;  // Once `write_job` has ended.
  while (!scanner.is_done() && is_current()) {
    if (const absl::Status status = co_await scanner.scan_step(builder); !status.ok()) {
      unreadable_input_index_ = scanner.get_slice_index();
      co_return status;
    }
    if (builder.get_buffered_bytes() < core_.get_batch_bytes(WorkClass::Rewrite)) continue;
    CO_RETURN_IF_ERROR(co_await write_job.wait_for_job());
    grant_write_credit(written_progress);
    const bool is_oversized = builder.get_buffered_bytes() > 2 * core_.limits.batch_bytes;
    write_job.start_job(builder.create_write_job());
    written_progress =
        compute_ratio(scanner.get_scanned_bytes(), input_base_bytes_ + input_delta_bytes_);
    if (!is_oversized) continue;
    // The store's memory does not count two such batches.
    CO_RETURN_IF_ERROR(co_await write_job.wait_for_job());
    grant_write_credit(written_progress);
  }
  co_return absl::OkStatus();
}

void Rewrite::grant_write_credit(double progress) {
  // Each write during a rewrite is copied several times, and large ones overdraw their credit. A
  // short wait for the end of the rewrite costs them less.
  if (input_delta_bytes_ > input_delta_count_ * (core_.limits.batch_bytes / 4) &&
      core_.reactor.get_time() < start_time_ + max_uncredited_duration) {
    return;
  }
  const auto size_bytes =
      static_cast<uint64_t>(std::min(progress, 1.0) * static_cast<double>(input_delta_bytes_));
  core_.record_folded_bytes(size_bytes - credited_delta_bytes_);
  credited_delta_bytes_ = size_bytes;
}

Task<absl::Status> Rewrite::open_outputs() {
  for (size_t index = 0; index < outputs_.size(); ++index) {
    Slice& output = *outputs_[index];
    CO_ASSIGN_OR_RETURN(auto base, co_await run_io([&] {
                          return BaseFile::open(core_.directory, output.image.page_table);
                        }));
    output.attach_open_slice(
        std::make_shared<OpenSlice>(std::move(base), std::move(cache_transfer_.get_pages(index))));
  }
  co_return absl::OkStatus();
}

void Rewrite::publish_outputs() {
  PrefetchStage prefetch_stage = PrefetchStage::Done;
  uint64_t last_read_number = 0;
  bool expected_large_rows = false;
  bool has_bulk_deltas = false;
  MonotonicTime large_row_time = MonotonicTime::min();
  Duration large_row_delay{};
  for (const auto& input : inputs_) {
    has_bulk_deltas |= input->image.has_bulk_deltas;
    expected_large_rows |= estimate_replaced_large_bytes(input->image) > 0;
    large_row_time = std::max(large_row_time, input->large_row_rewrite_time);
    large_row_delay = std::max(large_row_delay, input->large_row_rewrite_delay);
    prefetch_stage = std::min(prefetch_stage, input->prefetch_stage);
    last_read_number = std::max(last_read_number, input->last_read_number);
    core_.record_obsolete_bytes(input->image.base_bytes + input->image.delta_bytes);
  }
  const MonotonicTime now = core_.reactor.get_time();
  uint64_t output_bytes = 0;
  for (const auto& output : outputs_) output_bytes += output->image.base_bytes;
  const bool has_shrunk_as_expected =
      output_bytes <= expected_bytes_ + expected_bytes_ / 8 + block_size_bytes;
  if (expected_large_rows && now >= large_row_time) {
    const bool has_shrunk = output_bytes < input_base_bytes_ / 8 * 7;
    large_row_delay = has_shrunk ? 0s
                                 : std::min(std::max(2 * large_row_delay, deletion_rewrite_delay),
                                            core_.options.scrub_interval);
    large_row_time = now + large_row_delay;
  }
  for (const auto& output : outputs_) {
    output->large_row_rewrite_time = large_row_time;
    output->large_row_rewrite_delay = large_row_delay;
    output->image.has_bulk_deltas = has_bulk_deltas && core_.is_bulk_loading();
    output->prefetch_stage = prefetch_stage;
    output->last_read_number = last_read_number;
    output->scrub_time = now + core_.options.scrub_interval;
    if (!has_shrunk_as_expected) output->deletion_rewrite_time = now + deletion_rewrite_delay;
  }
  inputs_.front()->shard->replace_slices(inputs_, outputs_);
  ++core_.metrics.rewrite_count;
}

}  // namespace

uint64_t estimate_deleted_bytes(const SliceImage& image) {
  if (image.deletion_count >= image.base_row_count) return image.base_bytes;
  return image.base_bytes * image.deletion_count / image.base_row_count;
}

uint64_t estimate_replaced_large_bytes(const SliceImage& image) {
  const uint64_t replaced_bytes =
      std::max(compute_share_bytes(image.large_page_bytes, image.put_count + image.deletion_count,
                                   image.large_page_count),
               compute_share_bytes(image.base_row_bytes, image.put_count, image.base_row_count));
  const uint64_t freed_bytes = replaced_bytes - std::min(replaced_bytes, image.put_bytes);
  return freed_bytes > (image.base_bytes / 4) + min_freed_large_bytes ? freed_bytes : 0;
}

bool would_shrink(const SliceImage& image) {
  // Deletions of rows that are still deltas only add to a slice, until a rewrite drops both.
  const bool has_many_deletions = image.deletion_bytes > block_size_bytes &&
                                  8 * image.deletion_count > image.base_row_count + image.put_count;
  return has_many_deletions || estimate_output_bytes(image) + block_size_bytes < image.base_bytes;
}

Task<absl::Status> rewrite_slices(StoreCore& core, SliceList inputs) {
  Rewrite rewrite(core, std::move(inputs));
  const absl::Status status = co_await rewrite.run_rewrite();
  co_return co_await rewrite.handle_error(status);
}

Task<absl::Status> resave_deltas(StoreCore& core, std::shared_ptr<Slice> slice) {
  const SliceImage image = slice->capture_image();
  Slice copy({.range = image.range}, slice->family);
  const absl::Status status =
      co_await visit_deltas(core, image, WorkClass::Rewrite, [&](std::span<const Delta> deltas) {
        for (const Delta& delta : deltas) copy.append_delta(delta);
      });
  if (!status.ok()) co_return co_await repair_or_report_error(core, status, image, *slice);
  if (slice->is_retired()) co_return status;
  // Meanwhile, chunks can only have been saved, repaired or appended.
  std::vector<DeltaChunk> chunks = copy.capture_image().chunks;
  chunks.insert(chunks.end(), slice->image.chunks.begin() + std::ssize(image.chunks),
                slice->image.chunks.end());
  slice->image.chunks = std::move(chunks);
  slice->image.delta_bytes += copy.image.delta_bytes - image.delta_bytes;
  slice->image.deletion_bytes += copy.image.deletion_bytes - image.deletion_bytes;
  slice->needs_resave = false;
  core.record_obsolete_bytes(image.delta_bytes);
  ++core.metrics.resave_count;
  co_return absl::OkStatus();
}

}  // namespace hivegraph::slices
