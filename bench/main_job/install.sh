#!/usr/bin/env bash
# Usage: install.sh [CHECKOUT...]
# Installs the packages that run.py needs, and builds the disk emulator. Then builds the binary and
# the library in each CHECKOUT of rackfs, by default in this one.
set -euo pipefail

build_targets() {
  (cd "$1" && cmake --preset release && cmake --build --preset release --target "${@:2}")
}

repository=$(dirname "$0")/../..
"$repository/scripts/install_dependencies.sh" main-job
build_targets "$repository" spinning_disk_server
for checkout in "${@:-$repository}"; do
  build_targets "$checkout" rackfs rackfs_library
done
