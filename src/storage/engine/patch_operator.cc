#include "storage/engine/patch_operator.h"

#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

class PatchOperator final : public rocksdb::MergeOperator {
 public:
  explicit PatchOperator(const DamageRegistry& registry) : registry_(registry) {}

  const char* Name() const override { return "hivegraph.patch"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    output->new_value = input.existing_value ? input.existing_value->ToStringView() : "";
    const bool is_applied =
        std::ranges::all_of(input.operand_list, [&](const rocksdb::Slice& patch) {
          return apply_patch(patch.ToStringView(), output->new_value);
        });
    return is_applied || registry_.was_damaged(input.key.ToStringView());
  }

  bool PartialMergeMulti(const rocksdb::Slice& /*key*/, const std::deque<rocksdb::Slice>& patches,
                         std::string* result, rocksdb::Logger* /*logger*/) const override {
    result->clear();
    for (const rocksdb::Slice& patch : patches) result->append(patch.ToStringView());
    return true;
  }

 private:
  const DamageRegistry& registry_;
};

}  // namespace

std::shared_ptr<rocksdb::MergeOperator> create_patch_operator(const DamageRegistry& registry) {
  return std::make_shared<PatchOperator>(registry);
}

}  // namespace hivegraph::storage
