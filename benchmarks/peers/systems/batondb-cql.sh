# The deployment of batondb.sh, under the driver and the statements that Cassandra gets.

source "$(dirname "${BASH_SOURCE[0]}")/batondb.sh"

start_servers() {
  "$BATON" local up --base-port 26100 "${TLS_OPTIONS[@]}" "${UP_OPTIONS[@]}" >up.log 2>&1
  "$BATON" local ps --json >processes.json
  jq --raw-output '.[] | select(.kind == "server" and .site != "third") | "\(.name) \(.pid)"' processes.json |
    while read -r name pid; do echo "$pid" >"$name.pid"; done
  DRIVER_OPTIONS+=(-Dpeers.cqlAddress="$(jq --raw-output '.[0].cqlAddress' processes.json)")
  [[ $TLS == off ]] || create_key_stores .baton/certs/operator
}

create_key_stores() {
  openssl pkcs12 -export -inkey "$1/tls.key" -in "$1/tls.crt" -passout "pass:$STORE_PASSWORD" -out key.p12
  "$PEER_JAVA_HOME/bin/keytool" -importcert -noprompt -file "$1/ca.crt" -keystore trust.p12 -storepass "$STORE_PASSWORD" 2>tls.log
  DRIVER_OPTIONS+=(-Dpeers.certificate="$1/ca.crt" -Djavax.net.ssl.{key,trust}StorePassword="$STORE_PASSWORD"
    -Djavax.net.ssl.keyStore="$DATA_DIRECTORY/key.p12" -Djavax.net.ssl.trustStore="$DATA_DIRECTORY/trust.p12")
}

# Cassandra's numbers of requests in flight.
run_workloads() {
  run_driver write 2048 22 8
  run_driver read 512 12 5
  run_driver read 2048 5 5
}
