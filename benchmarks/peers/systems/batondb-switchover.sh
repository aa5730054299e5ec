# The load of postgresql-switchover.sh through five switchovers. The sites keep their round trip of 70 ms.

source "$(dirname "${BASH_SOURCE[0]}")/batondb.sh"

run_workloads() {
  BATON_JAVA_OPTIONS=$GENERATOR_OPTIONS "$BATON" bench --json --clients 64 --rate "${SWITCHOVER_RATE:-5000}" \
    --bulk-rate 0 --inbound-rate 0 --read-rate 0 --warmup 15s --duration 20s --switchover-every 4s 2>>bench.log | jq --raw-output '
    "batondb switchover longest_waits_ms=\([.switchovers[].longestWriteWaitMillis | round] | join(","))"
      + " errors=\(.failedWriteCount) mismatches=\(.lostWriteCount)"'
}
