#!/usr/bin/env bash
# Installs the Debian 12 packages of the given groups that are missing.
# Usage: install_packages.sh GROUP..., of those that list_packages names
set -euo pipefail

list_packages() {
  case "$1" in
    build)
      echo clang-19 lld-19 llvm-19 cmake ninja-build libabsl-dev libboost1.81-dev libbz2-dev \
        libcli11-dev libfmt-dev libjemalloc-dev liblz4-dev librocksdb-dev \
        libsnappy-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev libzstd-dev \
        nlohmann-json3-dev zlib1g-dev
      ;;
    demo) echo redis-tools ;;
    benchmark) echo iproute2 python3 python3-redis util-linux-extra ;;
    peers) echo libmariadb-dev mariadb-client-core mariadb-server-core python3 util-linux-extra ;;
    unit-test) echo libbenchmark-dev libgmock-dev libgtest-dev librapidcheck-dev ;;
    test)
      echo ca-certificates g++ openssl python3 python3-pytest python3-pytest-xdist python3-redis \
        golang-go golang-gopkg-redis.v5-dev haproxy redis-tools strace util-linux-extra \
        python3-pip python3-setuptools python3-wheel
      command -v npm >/dev/null || echo nodejs npm
      ;;
    fault-test) echo iproute2 mount nftables ;;
    profile) echo libclang-rt-19-dev ;;
    lint)
      echo clang-format-19 clang-tidy-19 git libclang-rt-19-dev libmariadb-dev mypy \
        python3-typeshed shellcheck
      ;;
    browser) echo chromium chromium-driver python3-selenium ;;
    package) echo dpkg-dev file ;;
    *)
      echo "unknown package group '$1'" >&2
      return 1
      ;;
  esac
}

missing_packages=()
for group in "$@"; do
  packages=$(list_packages "$group")
  for package in $packages; do
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing_packages+=("$package")
  done
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing Debian packages: ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=600)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
