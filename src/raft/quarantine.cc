#include "raft/quarantine.h"

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "raft/timing.h"

namespace hivegraph::raft {

std::vector<Peer> Quarantine::take_due_requests(MonotonicTime now) {
  std::vector<Peer> peers;
  if (now < deadline_) return peers;
  deadline_ = now + get_backoff(now - start_time_, 5ms);
  for (const Member& member : get_configuration().members) {
    // A reporter's own quarantine can have ended since its report.
    const Reporter* reporter = find_reporter(member.peer);
    if (member.role != MemberRole::Learner && member.peer != self_ &&
        (reporter == nullptr || reporter->is_quarantined)) {
      peers.push_back(member.peer);
    }
  }
  return peers;
}

void Quarantine::add_report(const Message& report) {
  if (report.sequence - nonce_ > round_) return;
  if (report.is_quarantined && report.sequence != get_nonce()) {
    if (!find_reporter(report.from)) deadline_ = start_time_;
    return;
  }
  if (const Reporter* known = find_reporter(report.from); known && !known->is_quarantined) return;
  std::erase_if(reporters_, [&](const Reporter& reporter) { return reporter.peer == report.from; });
  if (report.position.term > last_log_term_) start_round(report.position.term);
  reporters_.push_back({report.from, report.is_quarantined, report.relation});
  reported_loss_term_ = std::max(reported_loss_term_, report.commit_index);
  // However recent another history is, it holds nothing that this one has forgotten.
  if (report.relation == LogRelation::Conflicts && !report.is_quarantined) {
    conflicting_vote_floor_ = std::max(conflicting_vote_floor_, report.position);
  }
  if (report.relation == LogRelation::Conflicts) return;
  const Entry& entry = report.entries.at(0);
  const bool is_log_relevant = report.relation != LogRelation::Differs;
  if (is_log_relevant || report.position != entry.position) {
    vote_floor_ = std::max(vote_floor_, report.position);
  }
  if (is_log_relevant && entry.position > reported_last_position_) {
    reported_last_position_ = entry.position;
    reported_configuration_ = decode_trusted<Configuration>(*entry.payload);
  }
}

bool Quarantine::needs_confirmation() const {
  return !is_configuration_confirmed_ && has_enough_reports() && can_majority_have_forgotten();
}

// The other voters can have left their quarantines and elected the leader of `log_term`. Only a
// majority that is still quarantined afterwards proves that the term precedes the loss.
void Quarantine::start_round(Term log_term) {
  last_log_term_ = log_term;
  ++round_;
  if (std::erase_if(reporters_, std::mem_fn(&Reporter::is_quarantined)) > 0)
    deadline_ = start_time_;
}

std::optional<Position> Quarantine::get_vote_floor() const {
  if (!has_enough_reports() || needs_confirmation()) return std::nullopt;
  return is_history_refuted() ? std::max(vote_floor_, conflicting_vote_floor_) : vote_floor_;
}

bool Quarantine::is_history_refuted() const {
  const auto has_intact_reporter = [this](LogRelation relation) {
    return std::ranges::any_of(reporters_, [&](const Reporter& reporter) {
      return !reporter.is_quarantined && reporter.relation == relation;
    });
  };
  const Configuration& configuration = get_configuration();
  const auto shares_history = [&](size_t index) {
    const Peer peer = configuration.members[index].peer;
    const Reporter* reporter = find_reporter(peer);
    return peer == self_ || (reporter != nullptr && reporter->relation == LogRelation::Contains);
  };
  return has_intact_reporter(LogRelation::Conflicts) &&
         !has_intact_reporter(LogRelation::Contains) && !has_quorum(configuration, shares_history);
}

const Configuration& Quarantine::get_configuration() const {
  return reported_last_position_ > log_.get_last_position() ? reported_configuration_
                                                            : log_.get_configuration();
}

const Quarantine::Reporter* Quarantine::find_reporter(Peer peer) const {
  const auto reporter = std::ranges::find(reporters_, peer, &Reporter::peer);
  return reporter == reporters_.end() ? nullptr : &*reporter;
}

bool Quarantine::is_report_missing(const Member& member) const {
  return member.peer != self_ && find_reporter(member.peer) == nullptr;
}

bool Quarantine::has_enough_reports() const {
  return has_enough_reports(VoterSet::Old) && has_enough_reports(VoterSet::New);
}

// A quarantined reporter may have forgotten the same entries, so it does not help to intersect the
// majorities. Once every voter has reported, though, there is nothing more to learn.
bool Quarantine::has_enough_reports(VoterSet set) const {
  const Configuration& configuration = get_configuration();
  const bool is_complete = std::ranges::none_of(configuration.members, [&](const Member& member) {
    return is_in_voter_set(member, set) && is_report_missing(member);
  });
  return is_complete || !can_majority_have_forgotten(set);
}

Term Quarantine::get_loss_term() const {
  return can_majority_have_forgotten() ? std::max(last_log_term_, reported_loss_term_)
                                       : reported_loss_term_;
}

bool Quarantine::can_majority_have_forgotten() const {
  return can_majority_have_forgotten(VoterSet::Old) || can_majority_have_forgotten(VoterSet::New);
}

bool Quarantine::can_majority_have_forgotten(VoterSet set) const {
  const Configuration& configuration = get_configuration();
  return has_majority(configuration, set, [&](size_t index) {
    const Reporter* reporter = find_reporter(configuration.members[index].peer);
    return reporter == nullptr || reporter->is_quarantined;
  });
}

}  // namespace hivegraph::raft
