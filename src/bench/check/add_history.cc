#include "bench/check/add_history.h"

#include <algorithm>

namespace hivegraph::bench {
namespace {

// Covers a first page even if half of the links have been removed again.
constexpr size_t max_link_count = 256;

}  // namespace

Presence AddedLink::get_presence(Clock::time_point send_time) const {
  if (removal_acknowledgment_time < send_time) return Presence::Forbidden;
  return add_acknowledgment_time < send_time && !is_removal_sent ? Presence::Required
                                                                 : Presence::Optional;
}

bool AddHistory::is_tracked(uint64_t vertex) const {
  return vertex % tracking_interval_ == 0 || std::ranges::count(hot_vertices_, vertex) > 0;
}

void AddHistory::record_event(WriteEvent event, const Edge& edge) {
  for (const auto& [list, link] : get_list_entries(edge)) update_list(event, list, link);
}

void AddHistory::update_list(WriteEvent event, ListId list, Link link) {
  if (!is_tracked(list.vertex)) return;
  Stripe& stripe = get_stripe(list);
  const std::scoped_lock lock(stripe.mutex);
  std::vector<AddedLink>& links = stripe.lists[{list.direction, list.type, list.vertex}];
  const auto position = std::ranges::lower_bound(links, link, {}, &AddedLink::link);
  if (event == WriteEvent::AddSent) {
    links.insert(position, {.link = link});
    if (links.size() == max_link_count) links.erase(links.begin());
  } else if (position == links.end() || position->link != link) {
    return;
  } else if (event == WriteEvent::AddAcknowledged) {
    position->add_acknowledgment_time = Clock::now();
  } else if (event == WriteEvent::RemovalSent) {
    position->is_removal_sent = true;
  } else {
    position->removal_acknowledgment_time = Clock::now();
  }
}

void AddHistory::copy_links(ListId list, std::vector<AddedLink>& links) const {
  links.clear();
  if (!is_tracked(list.vertex)) return;
  Stripe& stripe = get_stripe(list);
  const std::scoped_lock lock(stripe.mutex);
  const auto entry = stripe.lists.find(std::tuple(list.direction, list.type, list.vertex));
  if (entry != stripe.lists.end()) links = entry->second;
}

}  // namespace hivegraph::bench
