#include "storage/patched_snapshot.h"

#include <vector>

#include "storage/change_file.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

class PatchedSnapshot final : public EngineSnapshot {
 public:
  explicit PatchedSnapshot(std::shared_ptr<const EngineSnapshot> base) : base_(std::move(base)) {}

  // Keys must be ascending.
  void add_patch(std::string_view key, std::string_view patch) {
    offsets_.push_back(rows_.size());
    rows_.append_string(key);
    rows_.append_string(patch);
  }

  absl::Status scan(const KeyRange& range, ScanVisitor visit) const override {
    auto next = std::ranges::lower_bound(offsets_, range.start, std::less(),
                                         [&](size_t offset) { return get_key(offset); });
    const auto get_next_key = [&]() -> std::string_view {
      if (next == offsets_.end()) return range.end;
      return get_key(*next);
    };
    std::string value;
    const auto visit_next = [&](std::string_view base_value) {
      ByteReader row(rows_.view().substr(*next++));
      const std::string_view key = row.read_string();
      HIVEGRAPH_CHECK(apply_patch(row.read_string(), value.assign(base_value)),
                      "the changes of key {:?} do not fit its value", key);
      return value.empty() || visit(key, value);
    };
    bool continues = true;
    const auto visit_new_keys_before = [&](std::string_view end) {
      while (continues && get_next_key() < end) continues = visit_next({});
      return continues;
    };
    RETURN_IF_ERROR(base_->scan(range, [&](std::string_view key, std::string_view base_value) {
      continues = visit_new_keys_before(key) &&
                  (get_next_key() == key ? visit_next(base_value) : visit(key, base_value));
      return continues;
    }));
    visit_new_keys_before(range.end);
    return absl::OkStatus();
  }

 private:
  std::string_view get_key(size_t offset) const {
    return ByteReader(rows_.view().substr(offset)).read_string();
  }

  std::shared_ptr<const EngineSnapshot> base_;
  ByteBuffer rows_;  // Length-prefixed keys and patches.
  std::vector<size_t> offsets_;
};

}  // namespace

absl::StatusOr<std::shared_ptr<const EngineSnapshot>> create_patched_snapshot(
    std::shared_ptr<const EngineSnapshot> snapshot, std::string_view change_list) {
  auto patched = std::make_shared<PatchedSnapshot>(std::move(snapshot));
  RETURN_IF_ERROR(visit_patches({&change_list, 1}, /*uses_huge_pages=*/false,
                                [&](std::string_view key, std::string_view patch) {
                                  patched->add_patch(key, patch);
                                  return absl::OkStatus();
                                }));
  return patched;
}

}  // namespace hivegraph::storage
