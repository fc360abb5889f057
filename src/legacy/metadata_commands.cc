#include "legacy/metadata_commands.h"

#include "base/codec.h"
#include "base/containers.h"

namespace hivegraph::legacy {
namespace {

using cluster::ClusterSettings;
using cluster::MetadataUpdate;

constexpr rpc::ClusterVersion first_unchanged_version = 4;

MetadataUpdate translate_update(MetadataUpdate update, const cluster::Metadata& metadata) {
  ClusterSettings settings = metadata.get_settings();
  if (update.settings) {
    if (settings.cluster_id == 0) settings = *update.settings;
    settings.cluster_version = std::max(settings.cluster_version, update.settings->cluster_version);
  }
  if (settings.cluster_version >= first_unchanged_version) return update;
  if (update.settings) {
    for (const std::string& name : update.settings->names) {
      if (!contains(settings.names, name)) settings.names.push_back(name);
    }
    update.settings = settings;
  } else if (!update.nodes.empty() && cluster::Metadata(metadata).apply_update(update, 0).ok()) {
    // The nodes of an update with settings are neither validated, nor do they inherit a state.
    update.settings = settings;
  }
  if (update.name && !update.name_id) {
    update.name_id = static_cast<cluster::NameId>(settings.names.size());
  }
  return update;
}

}  // namespace

cluster::Metadata load_metadata(std::string_view state) {
  cluster::Metadata metadata;
  if (state.empty()) return metadata;
  for (const auto& change : decode_trusted<cluster::ChangePage>(state).changes) {
    metadata.apply_change(change);
  }
  return metadata;
}

std::string translate_metadata_command(std::string_view command, ClusterTime shard_time,
                                       cluster::Metadata& metadata) {
  const MetadataUpdate update = translate_update(decode_trusted<MetadataUpdate>(command), metadata);
  metadata.apply_update(update, shard_time.time_since_epoch().count()).IgnoreError();
  return encode(update);
}

}  // namespace hivegraph::legacy
