#include "cluster/node_record.h"

#include <absl/container/btree_set.h>
#include <xxhash.h>

namespace hivegraph::cluster {

bool NodeRecord::has_address_or_id(std::string_view address_or_id) const {
  return client_address == address_or_id || peer_address == address_or_id ||
         std::to_string(format_as(id)) == address_or_id;
}

uint64_t compute_join_fingerprint(const std::vector<std::string>& join_addresses,
                                  const std::string& peer_address) {
  absl::btree_set<std::string> addresses(join_addresses.begin(), join_addresses.end());
  addresses.erase(peer_address);
  uint64_t fingerprint = 0;
  for (const std::string& address : addresses) {
    fingerprint = XXH64(address.data(), address.size(), fingerprint);
  }
  return fingerprint;
}

}  // namespace hivegraph::cluster
