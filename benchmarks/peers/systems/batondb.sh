# A local deployment of 3 + 3 servers, 70 ms between the sites, role stores and an idle third cluster.

source "$(dirname "${BASH_SOURCE[0]}")/../../jvm-options.sh"

TLS_OPTIONS=()
[[ $TLS == off ]] || TLS_OPTIONS=(--tls)

start_servers() { "$BATON" local up --base-port 26100 "${TLS_OPTIONS[@]}" "${UP_OPTIONS[@]}" >up.log 2>&1; }
stop_servers() { "$BATON" local down >down.log; }

# run_bench LABEL OPTION...: prints the report of "baton bench" in the driver's format.
# WORKLOAD_PATTERN selects the labels to run.
run_bench() {
  [[ $1 =~ ${WORKLOAD_PATTERN:-.} ]] || return 0
  BATON_JAVA_OPTIONS=$GENERATOR_OPTIONS "$BATON" bench --json "${@:2}" 2>>bench.log | jq --raw-output --arg label_text "$1" '
    def format_decimal: if . == null then "-" else . * 10 | round / 10 end;
    (if .readRate > 0 then .readLatencyMillis elif .clientRate > 0 then .writeLatencyMillis else {} end) as $latency
    | "batondb \($label_text) per_s=\(.clientRate + .bulkRate + .readRate | round)"
      + " p50_ms=\($latency.p50 | format_decimal) p99_ms=\($latency.p99 | format_decimal)"
      + " server_us=\(.serverCpuMicrosPerRow | format_decimal) client_us=\(.generatorCpuMicrosPerRow | format_decimal)"
      + " errors=\(.failedWriteCount + .failedReadCount) mismatches=\(.lostWriteCount + .wrongReadCount)"
      + " lag_p99_ms=\(.lagMillis.p99 | format_decimal)"'
}

# 256 and 64 clients match PostgreSQL's connections. 4 clients, one per generator thread, resemble Cassandra's session.
run_workloads() {
  run_bench write/256-clients/8192 --rate max --concurrency 8192 --clients 256 --warmup 20s --duration 8s
  # With a packet for each request, the default of four generator threads would be the limit.
  run_bench write/4000-clients/8192 --rate max --concurrency 8192 --clients 4000 --threads 8 --warmup 8s --duration 6s
  run_bench write/4000-clients/32768 --rate max --concurrency 32768 --clients 4000 --threads 8 --warmup 8s --duration 6s
  run_bench read/4-clients/512 --read-rate max --concurrency 512 --clients 4 --warmup 8s --duration 4s
  run_bench read/4-clients/2048 --read-rate max --concurrency 2048 --clients 4 --warmup 2s --duration 4s
  # A generator thread checks about 50,000 look-ups a second, so the servers' limit needs more of them.
  run_bench read/10-clients/8192 --read-rate max --concurrency 8192 --clients 10 --threads 10 --warmup 6s --duration 4s
  run_bench read/64-clients/64 --read-rate max --concurrency 64 --clients 64 --warmup 2s --duration 4s
  run_bench write/4-clients/8192 --rate max --concurrency 8192 --clients 4 --warmup 4s --duration 5s
  run_bench write/4-clients/16384 --rate max --concurrency 16384 --clients 4 --warmup 3s --duration 5s
  # Like the peers, the bulk path is warmed up on a table that is then dropped.
  run_bench bulk/warm-up --bulk-rate max --warmup 0s --duration 3s
  run_bench bulk --bulk-rate max --warmup 3s --duration 5s
}
