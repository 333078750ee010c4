#!/usr/bin/env bash
# Stores a large file in a local cluster, and reads it back after the destruction of all copies of a
# chunk and after the loss of a rack. It shows the repair.
# Usage: demo.sh BINARY. DEMO_SIZE_MIB sets the file size; the demo needs six times that in $TMPDIR.
set -euo pipefail

PATH=$(dirname "$(realpath "$1")"):$PATH
size_mib=${DEMO_SIZE_MIB:-1024}
demo_directory=$(mktemp --directory --tmpdir rackfs-demo.XXXXXX)

remove_cluster() {
  if [[ -d $demo_directory/cluster/config ]]; then rackfs cluster down "$demo_directory/cluster"; fi
  rm -rf "$demo_directory"
}
trap remove_cluster EXIT

print_heading() { printf '\n== %s\n' "$*"; }

run_command() {
  echo "\$ $*"
  "$@"
}

cd "$demo_directory"
export RACKFS_CONFIG=$demo_directory/cluster/client.toml

print_heading "Start 5 masters and 10 chunkservers in 5 racks"
run_command rackfs cluster up cluster --chunk-size 16MiB --set liveness.dead_timeout=3s \
  --set network.host_bandwidth=100MB/s

print_heading "Store $size_mib MiB of random data"
head --bytes "${size_mib}MiB" /dev/urandom >original.bin
run_command rackfs put original.bin /archive.bin
run_command rackfs status

print_heading "Wait until every chunk has parity, which one server computes and another verifies"
run_command rackfs wait-healthy --encoded --timeout 10m

print_heading "Destroy all three copies of the first chunk"
[[ $(rackfs locate /archive.bin --json) =~ \"chunk_id\":\ *\"([0-9a-f]+) ]]
find cluster -name "${BASH_REMATCH[1]:?}*" -print -exec shred --iterations=1 --remove {} +

print_heading "Read the file back from parity"
run_command rackfs get /archive.bin decoded.bin
run_command cmp original.bin decoded.bin
rm decoded.bin
echo "The copy is identical."

print_heading "Wait until the chunk has been rebuilt"
run_command rackfs wait-healthy --timeout 10m

print_heading "Kill every process of rack2"
mapfile -t pids < <(rackfs cluster ps cluster | awk '$3 == "rack2" { print $4 }')
run_command kill -KILL "${pids[@]}"

print_heading "Read the file back while the rack is down"
run_command rackfs get /archive.bin copy.bin
run_command cmp original.bin copy.bin
echo "The copy is identical."

print_heading "Wait for the repair, which uses at most 25% of each link"
for ((attempt = 1; ; attempt++)); do
  status=$(rackfs status)
  grep --extended-regexp '^(Chunks|Repair) ' <<<"$status" | tr --squeeze-repeats ' \n' ' '
  echo
  [[ $status == *" 2 dead"* && $status == *" 0 under-replicated"* ]] && break
  if ((attempt == 600)); then
    echo "The repair did not finish within $attempt s." >&2
    exit 1
  fi
  sleep 1
done

print_heading "Verify every replica"
run_command rackfs fsck --deep
run_command rackfs status

print_heading "Stop the cluster and delete its files"
