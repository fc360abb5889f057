#!/usr/bin/env bash
# Plants each defect in a scratch copy of the sources, and reports which checks catch it. Exits with
# 1 if none does. The logs stay in build-defects/.
# Usage: make build-fault-tools && check_defects.sh [PATCH...]
set -euo pipefail

(($# > 0)) || set -- "$(dirname "$0")"/*.patch
mapfile -t patches < <(realpath "$@")
cd "$(dirname "$0")/../../.."
scratch=$PWD/build-defects
jobs=${JOBS:-$(scripts/get_job_count.sh)}
exit_status=0

mkdir -p "$scratch"
git archive HEAD CMakeLists.txt LICENSE cmake packaging src tests | tar --extract --touch -C "$scratch"
cmake -G Ninja --log-level=WARNING -S "$scratch" -B "$scratch/build" >/dev/null

# With fuzz, a reversed patch can restore a line at another position and leave the defect in.
apply_patch() {
  patch --quiet --fuzz 0 --directory "$scratch" --strip 1 "$@"
}

build_scratch_copy() {
  ninja --quiet -C "$scratch/build" -j "$jobs" hivegraph hivegraph_simulate kv_test
}

# Prints the names of the checks that fail for the scratch build. Usage: run_checks LOG_NAME
run_checks() {
  "$scratch/build/src/kv/kv_test" >"$scratch/$1.store-tests.log" 2>&1 || printf ' store-tests'
  "$scratch/build/hivegraph_simulate" --seed 1 --seed-count "${SEED_COUNT:-200}" --jobs "$jobs" \
    >"$scratch/$1.simulator.log" 2>&1 || printf ' simulator'
  HIVEGRAPH_BINARY=$scratch/build/hivegraph /usr/bin/python3 -m pytest --numprocesses 3 \
    --tb short -m quick tests/faults >"$scratch/$1.fault-suite.log" 2>&1 || printf ' fault-suite'
}

build_scratch_copy
failed_checks=$(run_checks baseline)
if [[ -n $failed_checks ]]; then
  echo "these checks fail without a defect:$failed_checks"
  exit 1
fi

for patch in "${patches[@]}"; do
  defect=$(basename "$patch" .patch)
  apply_patch --forward --input "$patch"
  build_scratch_copy
  apply_patch --reverse --input "$patch"
  failed_checks=$(run_checks "$defect")
  echo "$defect is caught by:${failed_checks:- no check}"
  [[ -n $failed_checks ]] || exit_status=1
done
exit "$exit_status"
