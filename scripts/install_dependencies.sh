#!/usr/bin/env bash
# Installs the missing Debian 12 packages for the binary, and with the argument "test", "package" or
# "lint" also those for the tests, the Debian package, or the linters, sanitizers and model checker.
# The argument "main-job" adds those for bench/main_job.
set -euo pipefail

packages=(
  clang-19 cmake lld lld-19 ninja-build pkgconf protobuf-compiler
  libabsl-dev libboost1.81-dev libcli11-dev libfuse3-dev libgmock-dev libgtest-dev libisal-dev
  libprotobuf-dev libpugixml-dev libspdlog-dev libssl-dev libtomlplusplus-dev
  nlohmann-json3-dev prometheus-cpp-dev zlib1g-dev fuse3 libjemalloc-dev
)
if [[ ${1:-} == lint ]]; then
  packages+=(ccache clang-format-19 clang-tidy-19 flake8 gcc git libclang-rt-19-dev llvm-19 mypy
    libcurl4-openssl-dev librados-dev shellcheck spin)
fi
[[ ${1:-} != package ]] || packages+=(dpkg-dev file)
if [[ ${1:-} == test ]]; then
  packages+=(e2fsprogs python3-pytest python3-pytest-xdist time ffmpeg fio liburing2 rsync)
  packages+=(g++ git systemd)
  packages+=(iproute2 nftables procps python3-nftables)
  packages+=(awscli openssl python3-boto3 rclone restic samtools)
  packages+=(chromium chromium-driver prometheus python3-selenium)
  command -v npm >/dev/null || packages+=(npm)
fi
if [[ ${1:-} == main-job ]]; then
  packages+=(ceph-common ceph-mgr ceph-mon ceph-osd librados-dev)
  packages+=(e2fsprogs iproute2 nftables procps python3-nftables xfsprogs)
fi

installed_packages=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n')
missing_packages=()
for package in "${packages[@]}"; do
  grep --quiet --line-regexp --fixed-strings "installed $package" <<<"$installed_packages" ||
    missing_packages+=("$package")
done
if ((${#missing_packages[@]} > 0)); then
  echo "Installing ${missing_packages[*]}"
  apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  "${apt_get[@]}" update
  "${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
fi

sdk_directory=$(dirname "$0")/../tests/cluster/s3_sdk
if [[ ${1:-} =~ test|lint && ! $sdk_directory/node_modules -nt $sdk_directory/package-lock.json ]]; then
  npm ci --prefix "$sdk_directory" --prefer-offline --ignore-scripts --no-audit --no-fund
fi
