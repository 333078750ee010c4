#!/usr/bin/env bash
# Installs the missing Debian 12 packages for the binary, and with the argument "test" or "lint"
# also those for the tests, or for the linters, sanitizers and model checker.
set -euo pipefail

packages=(
  clang-19 cmake lld lld-19 ninja-build pkgconf protobuf-compiler
  libabsl-dev libboost1.81-dev libcli11-dev libfuse3-dev libgmock-dev libgtest-dev libisal-dev
  libprotobuf-dev libpugixml-dev librapidcheck-dev libspdlog-dev libssl-dev libtomlplusplus-dev
  liburing-dev libbenchmark-dev nlohmann-json3-dev prometheus-cpp-dev zlib1g-dev fuse3
)
if [[ ${1:-} == lint ]]; then
  packages+=(ccache clang-format-19 clang-tidy-19 flake8 gcc git libclang-rt-19-dev llvm-19 mypy
    shellcheck spin)
fi
if [[ ${1:-} == test ]]; then
  packages+=(e2fsprogs python3-pytest python3-pytest-xdist ffmpeg fio rsync)
fi

installed_packages=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n')
missing_packages=()
for package in "${packages[@]}"; do
  grep --quiet --line-regexp --fixed-strings "installed $package" <<<"$installed_packages" ||
    missing_packages+=("$package")
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
