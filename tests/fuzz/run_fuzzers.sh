#!/usr/bin/env bash
# Runs each fuzzer of a build. Its corpus, log and failing inputs stay beside its program.
# Usage: run_fuzzers.sh BUILD_DIRECTORY SECONDS_PER_FUZZER
set -euo pipefail

exit_status=0
for fuzzer in "$1"/tests/fuzz/*_fuzzer; do
  mkdir -p "$fuzzer.corpus"
  if "$fuzzer" -max_total_time="$2" -timeout=20 -dict="$(dirname "$0")/tokens.dict" \
    -artifact_prefix="$fuzzer." "$fuzzer.corpus" 2>"$fuzzer.log"; then
    echo "$(basename "$fuzzer"): $(tail -n 1 "$fuzzer.log")"
  else
    tail -n 50 "$fuzzer.log"
    exit_status=1
  fi
done
exit "$exit_status"
