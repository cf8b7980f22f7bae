# Sourced by the scripts that run things side by side: says how much of the machine they may use.
# shellcheck shell=bash

# The least of what is free and what a container allows.
memory_gib() {
  {
    awk '/^MemAvailable:/ {printf "%.0f\n", $2 * 1024}' /proc/meminfo
    grep -hsx '[0-9]*' /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes || true
  } | sort -n | awk 'NR == 1 {print int($1 / 2^30)}'
}

# slots CORES GIB: how many jobs of that size fit, and at least one. nproc honours taskset.
slots() {
  local by_cores=$(($(nproc) / $1)) by_memory=$(($(memory_gib) / $2))
  local count=$((by_cores < by_memory ? by_cores : by_memory))
  echo $((count > 1 ? count : 1))
}
