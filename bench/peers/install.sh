#!/usr/bin/env bash
# Installs the peers, and builds the programs that compare.py runs. Needs root and micromamba.
set -euo pipefail
cd "$(dirname "$0")/../.."

make
DEBIAN_FRONTEND=noninteractive apt-get install --quiet --yes --no-install-recommends \
  ceph-common ceph-mgr ceph-mon ceph-osd e2fsprogs fio iproute2 libcurl4-openssl-dev librados-dev \
  moosefs-chunkserver moosefs-client moosefs-master
[[ -x build/seaweedfs/bin/weed ]] ||
  micromamba create --yes --prefix "$PWD/build/seaweedfs" --channel conda-forge seaweedfs
cmake --build --preset release --target peer_load
