#!/usr/bin/env bash
# Prints how many compilers to run at once: one per core, but at most one per GiB of memory.
set -euo pipefail

memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 1048576) }' /proc/meminfo)
container_limit_bytes=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
if [[ $container_limit_bytes != max ]] && ((container_limit_bytes >> 30 < memory_gib)); then
  memory_gib=$((container_limit_bytes >> 30))
fi
core_count=$(nproc)
job_count=$((memory_gib < core_count ? memory_gib : core_count))
echo $((job_count > 1 ? job_count : 1))
