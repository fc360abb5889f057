#!/usr/bin/env bash
# Installs the stores that compare_peers.py starts, and builds their driver. Requires micromamba.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh peers
make build
cmake --log-level=WARNING -B build
ninja -C build -j "$(scripts/get_job_count.sh)" peer_bench
[[ -x build/peers/bin/kvrocks ]] || micromamba create --yes --quiet --prefix "$PWD/build/peers" \
  --override-channels --channel conda-forge valkey-server=9 kvrocks=2.14
