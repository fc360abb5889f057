#!/usr/bin/env bash
# Starts a local cluster, loads a small power-law graph and prints pages in both directions.
# Usage: run_demo.sh BINARY CLUSTER_DIRECTORY BASE_PORT
set -euo pipefail

binary=$1
cluster_directory=$2
port=$3

# Every account follows the hub, account 1, and four accounts drawn from a Zipf distribution.
generate_edges() {
  awk -v account_count=20000 'BEGIN {
    srand(1)
    print "source,target,time"
    for (source = 2; source <= account_count; source++) {
      for (edge_index = 0; edge_index < 5; edge_index++) {
        target = edge_index == 0 ? 1 : 1 + int(account_count ^ rand())
        printf "%d,%d,%d\n", source, target, 1600000000 + 100000000 * rand()
      }
    }
  }'
}

show_command() {
  printf '\n# %s\n$ redis-cli -p %s %s\n' "$1" "$port" "${*:2}"
  redis-cli -e --no-raw -p "$port" "${@:2}"
}

"$binary" cluster up --dir "$cluster_directory" --base-port "$port"
generate_edges | "$binary" import - --type follow --address "127.0.0.1:$port"

show_command "How many accounts follow the hub" EDGE.DEGREE follow IN 1
show_command "A cursor for the next page, and the hub's newest followers" \
  EDGE.PAGE follow IN 1 LIMIT 5
show_command "The accounts that account 42 follows" EDGE.PAGE follow OUT 42

cat <<TEXT

The cluster is running.
  Connect:  redis-cli -p $port
  Inspect:  $binary status --address 127.0.0.1:$port
  Stop:     $binary cluster down --dir $cluster_directory
TEXT
