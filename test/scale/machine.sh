#!/usr/bin/env bash
# Runs one step of the scale test on one machine. docs/testing.md lists the steps in order.
#
# usage: machine.sh STEP [ARGUMENT...]
#
# Required: RANGEFS_MANAGERS, and these directories:
#   PROGRAM_DIRECTORY   rangefs, probe, and the certificate directories manager-tls, server-tls and admin-tls;
#                       the daemons' certificates name the host 127.0.0.1
#   DATA_DIRECTORY      the state of this machine's daemons
#   OUTPUT_DIRECTORY    logs, and one subdirectory of reports for each RUN_NAME
set -euo pipefail

: "${RANGEFS_MANAGERS:?}" "${PROGRAM_DIRECTORY:?}" "${DATA_DIRECTORY:?}" "${OUTPUT_DIRECTORY:?}"
: "${RUN_NAME:=run}" "${CLIENT_COUNT:=3000}" "${FRAME_RATE:=150000}" "${DURATION_SECONDS:=600}" "${FILE_SYSTEM_COUNT:=40}"
# SETUP_SECONDS is the time for the clients' setup and prefill. PREFILL_RATE sizes the prefill of a closed loop.
: "${SETUP_SECONDS:=60}" "${PREFILL_RATE:=$FRAME_RATE}" "${ROUND_TRIP:=0s}"
: "${LISTEN_HOST:=0.0.0.0}" "${BASE_PORT:=7400}" "${TIMEOUT_SECONDS:=40}"
# START_TIME, in Unix seconds, replaces the step 'schedule', whose result every other step would read from the cluster.
: "${START_TIME:=}"
# ECHO_PEERS has HOST:PORT of the other machines' recorders, separated by spaces. The port is BASE_PORT + 9.
: "${ECHO_PEERS:=}" "${SERVER_FLAGS:=}" "${MANAGER_FLAGS:=}" "${BENCH_FLAGS:=}"
export PATH=$PROGRAM_DIRECTORY:$PATH RANGEFS_TLS_DIR=$PROGRAM_DIRECTORY/admin-tls
readonly file_system_prefix=bench-t50000-trash start_directory=bench-t50000-trash-00:/start-time/$RUN_NAME
readonly run_directory=$OUTPUT_DIRECTORY/$RUN_NAME process_file=$DATA_DIRECTORY/process-ids.txt metrics_file=$DATA_DIRECTORY/metrics-addresses.txt
mkdir -p "$run_directory" "$DATA_DIRECTORY"
touch "$process_file" "$metrics_file"

log_event() { echo "$(date +%s.%3N) $*" >>"$OUTPUT_DIRECTORY/events.txt"; }

# start_daemon ROLE HOST PORT [FLAG...]
start_daemon() {
  local metrics_address=127.0.0.1:$(($3 + 50))
  rangefs "$1" run --name "$2-$3" --listen "$LISTEN_HOST:$3" --advertise "$2:$3" --data-dir "$DATA_DIRECTORY/daemon-$3" \
    --http-listen "$metrics_address" --tls-dir "$PROGRAM_DIRECTORY/$1-tls" "${@:4}" >>"$OUTPUT_DIRECTORY/$1-$3.log" 2>&1 &
  echo $! >>"$process_file"
  echo "$metrics_address" >>"$metrics_file"
}

# query_daemon ADDRESS PATH
query_daemon() {
  curl --silent --fail --noproxy 127.0.0.1 --max-time 60 --cacert "$RANGEFS_TLS_DIR/ca.crt" \
    --cert "$RANGEFS_TLS_DIR/node.crt" --key "$RANGEFS_TLS_DIR/node.key" "https://$1$2"
}

# wait_until COMMAND... retries the command for TIMEOUT_SECONDS.
wait_until() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS))
  until "$@"; do
    if ((SECONDS >= deadline)); then
      echo "'$*' still fails after TIMEOUT_SECONDS=$TIMEOUT_SECONDS" >&2
      return 1
    fi
    sleep 0.3
  done
}

# has_status KEY=VALUE... succeeds if one output of 'rangefs status --json' has all these values.
has_status() {
  local status condition
  status=$(rangefs status --json --timeout 3s | tr -d ' \n') || true
  for condition; do
    [[ $status == *"\"${condition%=*}\":${condition#*=},"* ]] || return 1
  done
  log_event "reached $*"
}

# read_start_time sets start_time, the start of the warm-up, which 'schedule' stores as the name of a directory.
read_start_time() { start_time=${START_TIME:-$(rangefs ls "$start_directory" 2>/dev/null)} && [[ $start_time ]]; }

# get_remaining_seconds SECOND prints the time until that second of the measurement.
get_remaining_seconds() {
  wait_until read_start_time
  local remaining=$((start_time + DURATION_SECONDS / 10 + $1 - EPOCHSECONDS))
  echo $((remaining > 0 ? remaining : 0))
}

case ${1:-} in
manager) # HOST
  # shellcheck disable=SC2086
  start_daemon manager "$2" "$BASE_PORT" $MANAGER_FLAGS
  ;;
servers) # HOST ZONE COUNT
  log_event "starting the servers"
  for ((index = 0; index < $4; index++)); do
    # shellcheck disable=SC2086
    start_daemon server "$2" $((BASE_PORT + 10 + index)) --host "$2" --zone "$3" $SERVER_FLAGS
  done
  while read -r address; do wait_until query_daemon "$address" /readyz >/dev/null; done <"$metrics_file"
  log_event "the servers are ready"
  ;;
prepare) # SERVER_COUNT
  wait_until has_status "live_server_count=$2"
  seq -f "$file_system_prefix-%02g" 0 $((FILE_SYSTEM_COUNT - 1)) |
    xargs -P "$FILE_SYSTEM_COUNT" -I '{}' rangefs fs create '{}' --partition-threshold 50000 >/dev/null
  log_event "created $FILE_SYSTEM_COUNT file systems"
  wait_until has_status creating_partition_count=0 unavailable_partition_count=0 under_replicated_partition_count=0
  ;;
schedule)
  rangefs mkdir -p "$start_directory/$((EPOCHSECONDS + SETUP_SECONDS))"
  ;;
observe)
  probe observe --duration "$(get_remaining_seconds "$DURATION_SECONDS")s" >"$run_directory/samples.jsonl"
  ;;
record) # [SECONDS], by default until the end of the measurement
  probe record --duration "${2:-$(get_remaining_seconds $((DURATION_SECONDS + 1)))}s" --echo-listen "$LISTEN_HOST:$((BASE_PORT + 9))" \
    --peers "$ECHO_PEERS" --metrics "$(<"$metrics_file")" | gzip >"$run_directory/record.jsonl.gz"
  ;;
profile) # SECOND PROFILE_SECONDS
  sleep "$(get_remaining_seconds "$2")"
  while read -r address; do
    query_daemon "$address" "/debug/pprof/profile?seconds=$3" >"$run_directory/cpu-${address#*:}.pprof" &
  done <"$metrics_file"
  wait
  ;;
load) # SHARD_INDEX SHARD_COUNT
  wait_until read_start_time
  # shellcheck disable=SC2086
  rangefs bench --clients "$CLIENT_COUNT" --rate "$FRAME_RATE" --expected-rate "$PREFILL_RATE" --duration "${DURATION_SECONDS}s" \
    --file-systems "$FILE_SYSTEM_COUNT" --round-trip "$ROUND_TRIP" --seed "$start_time" --shard "$2/$3" --start-at "$start_time" --trash --json $BENCH_FLAGS \
    >"$run_directory/shard.json" 2>"$run_directory/bench.log"
  ;;
stalls) # SECOND STALLS_SECONDS [PARTITIONS_PER_SERVER]
  sleep "$(get_remaining_seconds "$2")"
  probe stalls --duration "$3s" --partitions-per-server "${4:-3}" >>"$run_directory/stalls.jsonl"
  ;;
storm) # SECOND
  sleep "$(get_remaining_seconds "$2")"
  probe storm --minimum-threshold 200 --duration 30s | tee "$run_directory/storm.json"
  ;;
wait) # SECOND
  sleep "$(get_remaining_seconds "$2")"
  log_event "second $2 of $RUN_NAME"
  ;;
check) # LIVE_SERVER_COUNT [FILE_SYSTEM]
  wait_until has_status "live_server_count=$2" unavailable_partition_count=0 under_replicated_partition_count=0 deleting_replica_count=0 || true
  log_event "starting fsck"
  exit_code=0
  rangefs fsck "${@:3}" --json >"$run_directory/fsck.json" || exit_code=$?
  log_event "fsck ended with exit code $exit_code"
  exit "$exit_code"
  ;;
erase)
  while read -r process_id; do
    if kill -KILL "$process_id" 2>/dev/null; then timeout 5 tail --pid "$process_id" --sleep-interval 0.05 -f /dev/null || true; fi
  done <"$process_file"
  rm -rf "$DATA_DIRECTORY"/daemon-* "$process_file" "$metrics_file"
  ;;
*)
  echo "usage: $0 manager|servers|prepare|schedule|observe|record|profile|load|stalls|storm|wait|check|erase [ARGUMENT...]" >&2
  exit 2
  ;;
esac
