#!/usr/bin/env bash
# One round of the design comparisons ("designs") or of the peer comparison ("peers").
compare() {
  timeout 300 /usr/bin/python3 bench/peers/compare.py --rounds 1 "$@" 2>&1 >/dev/null |
    awk -F'\t' 'NF == 3 { if ($1 != last) printf "\n%s", $1; last = $1; printf " %s", $3; next }
                { error = $0 } END { print "\n" substr(error, 1, 150) }'
}
if [[ $1 == designs ]]; then
  export SOURCE_FILE=/dev/shm/source
  /usr/bin/python3 bench/tradeoffs.py /var/tmp 1GiB base HUGE=0 BUFFERED=1 URING=1 FAN_OUT=1 \
    FRAME=256 FRAME=4096 PREALLOCATE=1 chunk
  /usr/bin/python3 bench/tradeoffs.py /dev/shm 2GiB base HUGE=0,SEPARATE_SYNC=1 URING=1 FAN_OUT=1 \
    FRAME=256 FRAME=4096 LANES=4 LOWAT=1024 chunk tls
else
  compare
  compare --rack-loss
fi
