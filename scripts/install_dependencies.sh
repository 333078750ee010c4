#!/usr/bin/env bash
# Usage: install_dependencies.sh [GROUP...]
# Installs the missing Debian 12 packages for the binary and for each GROUP of the `case` below.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(
  ccache clang-19 cmake lld lld-19 ninja-build pkgconf protobuf-compiler
  libabsl-dev libboost1.81-dev libcli11-dev libfuse3-dev libgmock-dev libgtest-dev libisal-dev
  libprotobuf-dev libpugixml-dev libspdlog-dev libssl-dev libtomlplusplus-dev
  nlohmann-json3-dev prometheus-cpp-dev zlib1g-dev fuse3 libjemalloc-dev libipsec-mb-dev
)
for group; do
  case $group in
    test)
      packages+=(e2fsprogs iproute2 liburing2 openssl procps squashfs-tools strace time
        python3-boto3 python3-pytest python3-pytest-xdist) ;;
    testbed) packages+=(nftables python3-nftables) ;;
    programs)
      packages+=(awscli ffmpeg fio rclone restic rsync samtools)
      command -v npm >/dev/null || packages+=(npm) ;;
    known-bugs) packages+=(g++ python3-crc32c python3-protobuf xfsprogs) ;;
    browser) packages+=(chromium chromium-driver python3-selenium) ;;
    package) packages+=(dpkg-dev file) ;;
    package-test) packages+=(g++ git systemd) ;;
    lint)
      packages+=(clang-format-19 clang-tidy-22 flake8 gcc git libclang-rt-19-dev llvm-19 mypy
        libclang-rt-22-dev libcurl4-openssl-dev librados-dev shellcheck spin) ;;
    main-job)
      packages+=(ceph-common ceph-mgr ceph-mon ceph-osd librados-dev
        curl e2fsprogs iproute2 nftables procps python3-boto3 python3-nftables time xfsprogs) ;;
    *)
      echo "unknown package group '$group'" >&2
      exit 2 ;;
  esac
done

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
installed_packages=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n')
missing_packages=()
for package in "${packages[@]}"; do
  grep --quiet --line-regexp --fixed-strings "installed $package" <<<"$installed_packages" ||
    missing_packages+=("$package")
done
if ((${#missing_packages[@]} > 0)); then
  echo "Installing ${missing_packages[*]}"
  "${apt_get[@]}" update
  "${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
fi

[[ " $* " == *" programs "* ]] || exit 0

sdk_directory=tests/cluster/s3_sdk
if [[ ! $sdk_directory/node_modules -nt $sdk_directory/package-lock.json ]]; then
  npm ci --prefix "$sdk_directory" --prefer-offline --ignore-scripts --no-audit --no-fund
fi

# promtool is only extracted, because installing its package starts a Prometheus server.
if ! command -v promtool >/dev/null && [[ ! -x build/tools/promtool ]]; then
  mkdir -p build/tools
  cd build/tools
  "${apt_get[@]}" update
  apt-get --quiet download prometheus
  dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract --strip-components=3 ./usr/bin/promtool
  rm prometheus_*.deb
fi
