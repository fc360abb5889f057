#include "cluster/name_registry.h"

#include <gmock/gmock.h>

namespace hivegraph::cluster {
namespace {

using testing::ElementsAre;

Metadata create_metadata(const std::vector<std::string>& initial_names,
                         const std::vector<std::string>& new_names = {}) {
  Metadata metadata;
  EXPECT_TRUE(metadata.apply_update({.settings = ClusterSettings{7, 3, initial_names}}, 0).ok());
  for (const std::string& name : new_names) {
    EXPECT_TRUE(metadata.apply_update({.name = name}, 0).ok());
  }
  return metadata;
}

TEST(NameRegistryTest, IdDoesNotDependOnTheOrderOfCreation) {
  EXPECT_THAT(create_metadata({"first"}, {"block", "mute"}).create_view().name_ids,
              ElementsAre(0, 5991, 59391));
  EXPECT_THAT(create_metadata({"first"}, {"mute"}).create_view().name_ids, ElementsAre(0, 59391));
}

TEST(NameRegistryTest, NamesWithEqualHashesGetDifferentIds) {
  const NameId id = hash_name("type245");
  ASSERT_EQ(hash_name("type279"), id);
  EXPECT_THAT(create_metadata({"first"}, {"type245", "type279"}).create_view().name_ids,
              ElementsAre(0, id, id + 1));
}

TEST(NameRegistryTest, RestoredNameKeepsItsId) {
  const Metadata cache = create_metadata({"first", "block"});
  Metadata shard = create_metadata({"first"}, {"mute"});
  const ClusterSettings retained = retain_cached_names(shard.get_settings(), cache.get_settings());
  EXPECT_THAT(retained.names, ElementsAre("first", "mute", "block"));
  EXPECT_THAT(retained.name_ids, ElementsAre(0, hash_name("mute"), 1));

  ASSERT_TRUE(shard.apply_update({.settings = cache.get_settings()}, 0).ok());
  EXPECT_EQ(shard.get_settings(), retained);
}

TEST(NameRegistryTest, CacheDropsANameWhoseIdAnotherHas) {
  const ClusterSettings received = create_metadata({"first", "mute"}).get_settings();
  EXPECT_EQ(retain_cached_names(received, create_metadata({"first", "block"}).get_settings()),
            received);
}

}  // namespace
}  // namespace hivegraph::cluster
