#include "bulk/verify/losses.h"

#include <algorithm>

namespace hivegraph::bulk {
namespace {

struct LossPage {
  std::vector<std::pair<std::string /*ID*/, std::string /*phase*/>> losses;
  std::string next_cursor;  // "0" at the end.
};

LossPage read_loss_page(client::Client& client, const std::string& cursor,
                        client::Retry retry = client::Retry::Always) {
  const client::Reply reply = client.execute({"EDGE.LOSSES", cursor}, retry);
  LossPage page{.next_cursor = reply.get_element(0).get_string()};
  for (const client::Reply& loss : reply.get_element(1).elements) {
    page.losses.emplace_back(loss.get_element(0).get_string(), loss.get_element(1).get_string());
  }
  return page;
}

// Advances the losses that are in `phase`, from `cursor` to the last shard. Returns false if there
// were none.
bool advance_losses(client::Client& client, const LossSummary& losses, std::string_view phase,
                    std::string cursor = "0") {
  bool has_advanced = false;
  while (true) {
    const LossPage page = read_loss_page(client, cursor);
    const auto match = std::ranges::find_if(page.losses, [&](const auto& loss) {
      return losses.ids.contains(loss.first) && loss.second == phase;
    });
    if (match != page.losses.end()) {
      client.execute({"EDGE.ENDREPAIR", cursor, match->first}, client::Retry::Always);
      has_advanced = true;
      continue;
    }
    if (page.next_cursor == "0") return has_advanced;
    cursor = page.next_cursor;
  }
}

void set_repair_versions(client::Client& client) {
  for (std::string cursor = "0";;) {
    const std::string next_cursor = read_loss_page(client, cursor).next_cursor;
    client.execute({"EDGE.ENDREPAIR", cursor, "0"}, client::Retry::Always);
    // After a split or merge, the command can have covered another range.
    if (read_loss_page(client, cursor).next_cursor != next_cursor) continue;
    if (next_cursor == "0") return;
    cursor = next_cursor;
  }
}

}  // namespace

std::optional<LossSummary> read_losses(client::Client& client) try {
  LossSummary summary;
  std::string cursor = "0";
  do {
    const LossPage page = read_loss_page(client, cursor);
    for (const auto& [id, phase] : page.losses) {
      summary.ids.insert(id);
      summary.needs_repair |= phase == "unrepaired";
    }
    cursor = page.next_cursor;
  } while (cursor != "0");
  return summary;
} catch (const client::Error& error) {
  if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
  return std::nullopt;
}

bool is_repair_due(client::Client& client) try {
  return std::ranges::any_of(read_loss_page(client, "0", client::Retry::Never).losses,
                             [](const auto& loss) { return loss.second != "repaired"; });
} catch (const client::Error&) {
  return false;
}

absl::Status check_no_loss_since(client::Client& client, const LossSummary& earlier) {
  const std::optional<LossSummary> losses = read_losses(client);
  if (losses && std::ranges::includes(earlier.ids, losses->ids)) return absl::OkStatus();
  return absl::AbortedError(
      "a shard was recovered or restored during the scan; run `hivegraph verify --repair`");
}

absl::btree_set<std::string> read_key_value_loss_ids(client::Client& client) try {
  absl::btree_set<std::string> ids;
  std::string key;
  do {
    const client::Reply reply = client.execute({"KV.LOSSES", key}, client::Retry::Always);
    for (const client::Reply& id : reply.get_element(1).elements) ids.insert(id.get_string());
    key = reply.get_element(0).get_string();
  } while (!key.empty());
  return ids;
} catch (const client::Error& error) {
  if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
  return {};
}

void end_repair(client::Client& client, const LossSummary& losses) {
  // A shard can record a remote loss behind the cursor, until every local loss is "cleaning".
  while (advance_losses(client, losses, "unrepaired")) {
  }
  // No shard stores tombstones now, so these versions follow all of them. A "repaired" shard
  // requests no add records, so no loss may reach that phase before every version is set.
  set_repair_versions(client);
  // The first shard ends last, because is_repair_due() reads it.
  advance_losses(client, losses, "cleaning", read_loss_page(client, "0").next_cursor);
  advance_losses(client, losses, "cleaning");
}

}  // namespace hivegraph::bulk
