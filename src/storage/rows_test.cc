#include "storage/rows.h"

#include <gtest/gtest.h>

#include <tuple>

namespace hivegraph::storage {
namespace {

TEST(MutationBatchTest, KeepsOrderAndDistinguishesEmptyValuesFromDeletions) {
  MutationBatch batch;
  batch.put_row(RowFamily::Packed, "link");
  batch.delete_row(RowFamily::Packed, "link");
  batch.put_row(RowFamily::General, "key", "value");

  std::vector<std::tuple<RowFamily, bool, std::string, std::string>> mutations;
  MutationBatch(batch.get_bytes()).visit_mutations([&](const Mutation& mutation) {
    mutations.emplace_back(mutation.family, mutation.is_deletion, mutation.key, mutation.value);
  });

  EXPECT_EQ(mutations, (decltype(mutations){{RowFamily::Packed, false, "link", ""},
                                            {RowFamily::Packed, true, "link", ""},
                                            {RowFamily::General, false, "key", "value"}}));
}

}  // namespace
}  // namespace hivegraph::storage
