#include "legacy/store_formats.h"

#include "kv/key_value_service.h"
#include "legacy/block_format.h"
#include "legacy/cache_hints.h"
#include "legacy/graph_commands.h"
#include "legacy/key_value_commands.h"

namespace hivegraph::legacy {

void add_store_formats(const graph::GraphOptions& graph_options, kv::StoreOptions& options) {
  options.packed_row_formats[graph::key_space_prefix] =
      graph::legacy::create_block_format(graph_options.min_indexed_link_count);
  options.legacy_command_appliers[graph::key_space_prefix] = graph::legacy::apply_graph_command;
  options.legacy_command_appliers[kv::user_key_prefix] = kv::legacy::apply_key_value_command;
  options.get_key_group = graph::legacy::get_key_group;
  options.skip_rarely_read_keys = graph::legacy::skip_rarely_read_keys;
}

}  // namespace hivegraph::legacy
