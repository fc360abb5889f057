#include "bulk/verify/scan_validator.h"

#include "base/progress.h"
#include "bulk/verify/verifier.h"

namespace hivegraph::bulk {

absl::Status ScanValidator::validate_start() {
  losses_ = read_losses(pool_.get_control_client());
  if (!losses_ || !losses_->needs_repair) return absl::OkStatus();
  print_message("verifying the edges: no `verify --repair` has followed a recovery or restore");
  ASSIGN_OR_RETURN(const uint64_t edge_count, count_inconsistent_edges(pool_, edge_types_));
  if (edge_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "a recovery or restore has left {} edges inconsistent; run `hivegraph verify --repair` first",
      edge_count));
}

absl::Status ScanValidator::validate_end() {
  // Without records at the start, the cluster version can have risen since.
  return losses_ ? check_no_loss_since(pool_.get_control_client(), *losses_) : validate_start();
}

}  // namespace hivegraph::bulk
