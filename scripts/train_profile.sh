#!/usr/bin/env bash
# Runs every main code path of an instrumented binary, and writes the compiler's profile.
# Usage: train_profile.sh BINARY OUTPUT_FILE BASE_PORT
set -euo pipefail

binary=$(realpath "$1")
output_file=$2
base_port=$3
directory=$(mktemp -d)
export LLVM_PROFILE_FILE="$directory/%p.profraw"
graph=(--seed 100 --scale 0.03)

start_cluster() {
  "$binary" cluster up --dir "$directory/cluster" --nodes 4 --threads 2 --base-port "$base_port" "$@"
}
stop_cluster() { "$binary" cluster down --dir "$directory/cluster"; }
run_client() {
  "$binary" "$@" --address "$(seq -s , -f 127.0.0.1:%g "$base_port" $((base_port + 3)))"
}
run_workload() { run_client bench "$@" "${graph[@]}" --threads 2 >/dev/null; }
trap 'stop_cluster >/dev/null; rm -rf "$directory"' EXIT

start_cluster --memory-mib 1024
run_client generate --load "${graph[@]}"
run_workload standard --rate 250000 --duration 20
run_workload hot-hub --rate 100000 --duration 2
run_workload commands --edges 20000 --step-duration 0.2
run_client verify
run_client export --type follow "$directory/edges.csv"
run_client import --type like "$directory/edges.csv"
run_client backup "$directory/backup"
stop_cluster

# Covers recovery, cache misses and eviction.
start_cluster --memory-mib 128
run_workload standard --rate 30000 --duration 5
stop_cluster

# Covers split hubs, hundreds of shards and data beyond memory.
rm -r "$directory/cluster"
graph=(--seed 101 --deployment --scale 0.05)
printf 'split-size-mib = 2\nsplit-link-count = 16384\nmerge-link-count = 1024\n' >"$directory/small.toml"
start_cluster --memory-mib 160 --config "$directory/small.toml"
run_client generate --load "${graph[@]}"
run_workload standard --saturate --rate 1000000 --pipeline 64 --duration 25
stop_cluster

llvm-profdata-19 merge --sparse --output="$output_file" "$directory"/*.profraw
