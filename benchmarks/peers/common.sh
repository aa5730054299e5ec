# Sourced by the other scripts. WORK_DIRECTORY holds the installed peers and the data of one round.
# PEER_JAVA_HOME is the JDK 17 of Cassandra and the driver.
set -euo pipefail
: "${WORK_DIRECTORY:?WORK_DIRECTORY must be the absolute path of a scratch directory}"
: "${PEER_JAVA_HOME:?PEER_JAVA_HOME must be the home directory of a JDK 17}"
SCRIPT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
BATON=$SCRIPT_DIRECTORY/../../bin/baton

# wait_until TIMEOUT_SECONDS COMMAND...: polls COMMAND until it exits with status 0.
wait_until() {
  local timeout_seconds=$1 deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timeout after $timeout_seconds s waiting for: $*" >&2; return 1; }
    sleep 0.2
  done
}

has_exited() { ! grep -qs '^State:.[^Z]' /proc/"$1"/task/*/status; }

# signal_servers SIGNAL: signals each process in DATA_DIRECTORY/*.pid and waits until it has exited.
signal_servers() {
  local pid pids
  pids=$(cat "$DATA_DIRECTORY"/*.pid 2>/dev/null || true)
  for pid in $pids; do kill "-$1" "$pid" 2>/dev/null || true; done
  for pid in $pids; do wait_until 60 has_exited "$pid"; done
}

# run_driver WORKLOAD CONCURRENCY WARMUP_SECONDS MEASURED_SECONDS: runs PeerBenchmark against SYSTEM.
run_driver() {
  "$PEER_JAVA_HOME/bin/java" -Xms3g -Xmx3g -XX:+UseParallelGC -XX:ParallelGCThreads=4 \
    -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$SCRIPT_DIRECTORY/target/classes:$WORK_DIRECTORY/driver/*" \
    io.batondb.peers.PeerBenchmark "$SYSTEM" "$DATA_DIRECTORY" "$@"
}
