#include "cluster/name_registry.h"

#include <xxhash.h>

#include "base/containers.h"

namespace hivegraph::cluster {
namespace {

constexpr uint64_t hashed_id_count = uint64_t{UINT16_MAX} + 1 - max_name_count;

NameId make_hashed_id(uint64_t hash) {
  return static_cast<NameId>(max_name_count + (hash % hashed_id_count));
}

}  // namespace

// The result is stored, so the function must not change.
NameId hash_name(std::string_view name) {
  return make_hashed_id(XXH64(name.data(), name.size(), 0));
}

NameId get_next_hashed_id(NameId id) { return make_hashed_id(id + 1 - max_name_count); }

void append_name(ClusterSettings& settings, const std::string& name, NameId preferred_id) {
  while (settings.name_ids.size() < settings.names.size()) {
    settings.name_ids.push_back(settings.get_name_id(settings.name_ids.size()));
  }
  NameId id = preferred_id;
  for (uint64_t hash = hash_name(name) - max_name_count; contains(settings.name_ids, id); ++hash) {
    id = make_hashed_id(hash);
  }
  settings.names.push_back(name);
  settings.name_ids.push_back(id);
}

ClusterSettings retain_cached_names(ClusterSettings received, const ClusterSettings& cached) {
  if (received.cluster_id != cached.cluster_id) return received;
  const std::vector<NameId> received_ids = received.list_name_ids();
  const auto first_difference = std::ranges::mismatch(cached.names, received.names).in1;
  for (size_t index = first_difference - cached.names.begin(); index < cached.names.size();
       ++index) {
    const NameId id = cached.get_name_id(index);
    if (contains(received_ids, id) || contains(received.names, cached.names[index])) continue;
    append_name(received, cached.names[index], id);
  }
  return received;
}

uint64_t compute_name_fingerprint(const ClusterSettings& settings) {
  uint64_t fingerprint = 0;
  for (size_t index = 0; index < settings.names.size(); ++index) {
    const std::string& name = settings.names[index];
    fingerprint = XXH64(name.data(), name.size(), fingerprint + settings.get_name_id(index));
  }
  return fingerprint;
}

}  // namespace hivegraph::cluster
