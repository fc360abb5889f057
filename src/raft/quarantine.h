#pragma once

#include <optional>
#include <vector>

#include "raft/log.h"
#include "raft/message.h"
#include "raft/quorum.h"

namespace hivegraph::raft {

// Collects the reports that end a replica's quarantine (see HardState).
//
// The replica's own configuration can be as stale as its disk, so the voters that must report are
// those of the most recent log among its own and the reported ones.
class Quarantine {
 public:
  // `log` must outlive this object. `nonce` distinguishes its reports from earlier ones.
  Quarantine(const Log& log, Peer self, uint64_t nonce, MonotonicTime now)
      : log_(log), self_(self), nonce_(nonce), start_time_(now), deadline_(now) {}

  uint64_t get_nonce() const { return nonce_ + round_; }
  MonotonicTime get_deadline() const { return deadline_; }
  void reset_backoff(MonotonicTime now) { start_time_ = deadline_ = now; }

  // Returns the voters to which a ReportRequest is due.
  std::vector<Peer> take_due_requests(MonotonicTime now);
  void add_report(const Message& report);
  // That of the most recent log among this one and the reported ones.
  const Configuration& get_configuration() const;
  // Whether the reports are complete, but a majority of the voters can have forgotten a change of
  // the configuration. The quarantine then lasts until confirm_configuration().
  bool needs_confirmation() const;
  void confirm_configuration() { is_configuration_confirmed_ = true; }
  // Returns the most recent reported position once enough voters have reported.
  std::optional<Position> get_vote_floor() const;
  // Whether an intact voter has committed another history, and neither an intact voter nor a
  // quorum shares this one.
  bool is_history_refuted() const;
  // Returns HardState::loss_term if the voters that can have forgotten entries are a majority, or
  // else the reporters' greatest. One of them can have left its quarantine as part of that
  // majority.
  Term get_loss_term() const;

 private:
  struct Reporter {
    Peer peer;
    bool is_quarantined = false;
    LogRelation relation = LogRelation::Unknown;
  };

  void start_round(Term log_term);
  const Reporter* find_reporter(Peer peer) const;
  bool is_report_missing(const Member& member) const;
  bool has_enough_reports() const;
  bool has_enough_reports(VoterSet set) const;
  bool can_majority_have_forgotten() const;
  bool can_majority_have_forgotten(VoterSet set) const;

  const Log& log_;
  Peer self_;
  uint64_t nonce_;
  uint64_t round_ = 0;  // A quarantined reporter counts only in the current one.
  MonotonicTime start_time_;
  MonotonicTime deadline_;
  std::vector<Reporter> reporters_;
  bool is_configuration_confirmed_ = false;
  Position vote_floor_;
  Term last_log_term_ = log_.get_last_position().term;  // Of this log and the reported ones.
  Term reported_loss_term_ = 0;
  Position conflicting_vote_floor_;  // Of the intact voters of another history.
  Position reported_last_position_;
  Configuration reported_configuration_;  // As of `reported_last_position_`.
};

}  // namespace hivegraph::raft
