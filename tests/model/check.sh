#!/usr/bin/env bash
# Verifies paxos.pml with SPIN, and checks that it fails without each part of the restart rule.
# Every search that passes is exhaustive within its bounds. Needs spin, cc and 2 GiB of memory.
# `check.sh --full` gives six masters the bounds of the smaller groups, and needs 8 GiB.
set -euo pipefail

mode="${1:-}"
model_path="$(dirname "$(realpath "$0")")/paxos.pml"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT

# check_model NAME EXPECTED_RESULT DEFINITION...
check_model() (
  name="$1" expected_result="$2"
  shift 2
  mkdir "$work_directory/$name"
  cd "$work_directory/$name"
  spin "$@" -a "$model_path"
  cc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=8000 pan.c -o pan
  ./pan -n -m10000 -w24 >report.txt || true
  if grep -q 'assertion violated' report.txt; then
    result=violated
  elif grep -q 'errors: 0' report.txt && ! grep -qE 'not completed|too small' report.txt; then
    result=verified
  else
    result=incomplete
  fi
  echo "$name: $result, $(awk '/states, stored/ { print $1 }' report.txt) states ($*)"
  if [[ "$result" != "$expected_result" ]]; then
    cat report.txt
    echo "$name: expected_result=$expected_result actual_result=$result" >&2
    exit 1
  fi
)

check_group() {
  local masters="-DMASTERS=$1" slots=-DSLOTS=2 result=0
  if [[ "$1" != 6 || "$mode" == --full ]]; then
    check_model "three_ballots_$1" verified "$masters" -DBALLOTS=3 "$slots" -DRESTARTS=1 \
      -DMERGE_SECOND_PREPARES || result=1
    slots=-DSLOTS=3
  fi
  check_model "two_restarts_$1" verified "$masters" -DBALLOTS=2 "$slots" -DRESTARTS=2 || result=1
  for weakening in NO_EXTRA_VOTE SINGLE_PREPARE NO_RECOVERY; do
    check_model "${weakening,,}_$1" violated "$masters" -DBALLOTS=2 "$slots" -DRESTARTS=2 \
      "-D$weakening" || result=1
  done
  return "$result"
}

pids=()
for master_count in 3 4 5 6; do
  check_group "$master_count" &
  pids+=($!)
done
exit_status=0
for pid in "${pids[@]}"; do
  wait "$pid" || exit_status=1
done
exit "$exit_status"
