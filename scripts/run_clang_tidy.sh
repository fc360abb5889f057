#!/usr/bin/env bash
# Runs clang-tidy on every source file that the build compiles, and prints only its findings.
# Usage: run_clang_tidy.sh BUILD_DIRECTORY JOB_COUNT
set -euo pipefail

run-clang-tidy-19 -p "$1" -j "$2" -quiet 2>&1 |
  sed -E '/^(\[ *[0-9]+\/[0-9]+\]|[0-9]+ warnings? generated|$)/d'
