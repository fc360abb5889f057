#!/bin/bash
# Usage: check_replay.sh SIMULATOR [SEED_COUNT]
# Fails unless the seeds pass twice with equal fingerprints. The two runs are separate programs, so
# their addresses and hash seeds differ.
set -euo pipefail

arguments=(--seed 1 --seed-count "${2:-3}" --jobs 4 --verbose)
first_output=$("$1" "${arguments[@]}" | sort)
second_output=$("$1" "${arguments[@]}" | sort)
diff <(echo "$first_output") <(echo "$second_output")
