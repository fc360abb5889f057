// Translates between records and the public commands.
#pragma once

#include <string>

#include "faults/record.h"
#include "hivegraph/client.h"

namespace hivegraph::faults {

// `cursor` applies to a page only.
client::Command build_command(const Record& record, const std::string& cursor);

// Sets the outcome and the results of `record`. A successful page advances `cursor`.
void store_reply(const client::Reply& reply, Record& record, std::string& cursor);

}  // namespace hivegraph::faults
