// Translates between records and the public commands.
#pragma once

#include <deque>
#include <span>
#include <string>

#include "faults/record.h"
#include "hivegraph/client.h"

namespace hivegraph::faults {

struct ScanPosition {
  std::string cursor = "0";
  std::deque<std::string> later_range_cursors;
};

// `position` applies to a page only.
client::Command build_command(const Record& record, const ScanPosition& position);

// Sets the outcome and the results of `record`. A successful page advances `position`.
void store_reply(const client::Reply& reply, Record& record, ScanPosition& position);

// Likewise for one EDGE.ADDMANY of all `records`, which must be additions without properties.
client::Command build_bulk_command(std::span<const Record> records);
void store_bulk_reply(const client::Reply& reply, std::span<Record> records);

}  // namespace hivegraph::faults
