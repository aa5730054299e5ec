# Sourced by the other scripts. WORK_DIRECTORY holds the installed peers and the data of one round.
# PEER_JAVA_HOME is the JDK 17 of Cassandra and the driver.
set -euo pipefail
: "${WORK_DIRECTORY:?WORK_DIRECTORY must be the absolute path of a scratch directory}"
: "${PEER_JAVA_HOME:?PEER_JAVA_HOME must be the home directory of a JDK 17}"
SCRIPT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
BATON=$SCRIPT_DIRECTORY/../../bin/baton
TLS=${TLS:-off}
[[ $TLS =~ ^(on|off)$ ]] || { echo "TLS=$TLS must be on or off" >&2; exit 2; }
DRIVER_OPTIONS=(-Dpeers.connectionCount="${CONNECTION_COUNT:-1}")
STORE_PASSWORD=benchmark

# wait_until TIMEOUT_SECONDS COMMAND...: polls COMMAND until it exits with status 0.
wait_until() {
  local timeout_seconds=$1 deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timeout after $timeout_seconds s waiting for: $*" >&2; return 1; }
    sleep "${POLL_SECONDS:-0.2}"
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

# Creates the certificate that all servers of a peer share, as tls.key, tls.crt and two Java key stores.
create_certificate() {
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2 -subj /CN=peers \
    -addext "subjectAltName=$(seq --separator=, --format=IP:127.0.1.%g 6)" -keyout tls.key -out tls.crt 2>tls.log
  openssl pkcs12 -export -inkey tls.key -in tls.crt -passout "pass:$STORE_PASSWORD" -out key.p12
  "$PEER_JAVA_HOME/bin/keytool" -importcert -noprompt -file tls.crt -keystore trust.p12 -storepass "$STORE_PASSWORD" 2>>tls.log
  DRIVER_OPTIONS+=(-Dpeers.certificate="$DATA_DIRECTORY/tls.crt" -Djavax.net.ssl.trustStore="$DATA_DIRECTORY/trust.p12"
    -Djavax.net.ssl.trustStorePassword="$STORE_PASSWORD")
}

# run_driver WORKLOAD CONCURRENCY WARMUP_SECONDS MEASURED_SECONDS: runs PeerBenchmark against SYSTEM.
run_driver() { run_java PeerBenchmark "$SYSTEM" "$DATA_DIRECTORY" "$@"; }

# run_java CLASS_NAME ARGUMENT...
run_java() {
  "$PEER_JAVA_HOME/bin/java" -Xms3g -Xmx3g -XX:+UseParallelGC -XX:ParallelGCThreads=4 \
    -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$SCRIPT_DIRECTORY/target/classes:$WORK_DIRECTORY/driver/*" \
    "${DRIVER_OPTIONS[@]}" "io.batondb.peers.$1" "${@:2}"
}
