#include "bulk/verify/losses.h"

#include <algorithm>

namespace hivegraph::bulk {
namespace {

struct LossPage {
  std::vector<std::pair<std::string /*ID*/, std::string /*phase*/>> losses;
  std::string next_cursor;  // "0" at the end.
};

LossPage read_loss_page(client::Client& client, const std::string& cursor) {
  const client::Reply reply = client.execute({"EDGE.LOSSES", cursor}, client::Retry::Always);
  LossPage page{.next_cursor = reply.get_element(0).get_string()};
  for (const client::Reply& loss : reply.get_element(1).elements) {
    page.losses.emplace_back(loss.get_element(0).get_string(), loss.get_element(1).get_string());
  }
  return page;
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
  for (std::string cursor = "0";;) {
    // The shard is read again after each command, because it can have split or merged meanwhile.
    const LossPage page = read_loss_page(client, cursor);
    const auto unrepaired = std::ranges::find_if(page.losses, [&](const auto& loss) {
      return losses.ids.contains(loss.first) && loss.second != "repaired";
    });
    if (unrepaired != page.losses.end()) {
      client.execute({"EDGE.ENDREPAIR", cursor, unrepaired->first}, client::Retry::Always);
    } else if ((cursor = page.next_cursor) == "0") {
      return;
    }
  }
}

}  // namespace hivegraph::bulk
