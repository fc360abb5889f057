#!/usr/bin/env bash
# Plants each defect in a scratch copy of the sources, and reports which checks catch it. Exits with
# 1 if none does. Logs and the defective binaries stay in build-defects/.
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

# Usage: run_check NAME COMMAND...
run_check() {
  if "${@:2}" >"$scratch/$defect.$1.log" 2>&1; then
    echo "$defect: missed by the $1"
  else
    echo "$defect: caught by the $1"
    is_caught=true
  fi
}

for patch in "${patches[@]}"; do
  defect=$(basename "$patch" .patch)
  patch --quiet --directory "$scratch" --strip 1 --input "$patch"
  ninja --quiet -C "$scratch/build" -j "$jobs" hivegraph hivegraph_simulate
  patch --quiet --directory "$scratch" --strip 1 --input "$patch" --reverse
  cp "$scratch/build/hivegraph" "$scratch/$defect"

  is_caught=false
  run_check simulator "$scratch/build/hivegraph_simulate" --seed 1 --seed-count "${SEED_COUNT:-100}" \
    --jobs "$jobs"
  HIVEGRAPH_BINARY=$scratch/$defect run_check fault-suite \
    /usr/bin/python3 -m pytest --numprocesses 2 --tb short -m quick tests/faults
  $is_caught || exit_status=1
done
exit "$exit_status"
